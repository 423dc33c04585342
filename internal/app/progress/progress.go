// Package progress shows how far a long job has come.
package progress

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
)

const (
	barEvery  = 150 * time.Millisecond
	lineEvery = 5 * time.Second
	barSteps  = 1000
)

// Gauge says what part of a job is done, from 0 to 1, and a few words on it.
type Gauge func() (done float64, note string)

// Show runs job while it shows a bar on a terminal, or plain lines on
// anything else. Only one goroutine at a time calls read.
func Show(out io.Writer, name string, read Gauge, job func() error) error {
	return ShowBelow(out, name, read, func(io.Writer) error { return job() })
}

// ShowBelow is Show for a job with lines of its own to print, which the bar must not erase.
func ShowBelow(out io.Writer, name string, read Gauge, job func(above io.Writer) error) error {
	above := out
	every, show, finish := lineEvery, func(done float64, note string) {
		_, _ = fmt.Fprintf(out, "%-6s %3.0f%%  %s\n", name, 100*done, note) // Progress is not worth failing for.
	}, func() {}
	if isTerminal(out) {
		every = barEvery
		above, show, finish = newBar(out, name)
	}
	defer finish()

	result := make(chan error, 1)
	go func() { result <- job(above) }()
	for tick := time.Tick(every); ; {
		select {
		case <-tick:
			done, note := read()
			show(min(done, 1), note)
		case err := <-result:
			if err == nil {
				_, note := read()
				show(1, note)
			}
			return err
		}
	}
}

func newBar(out io.Writer, name string) (above io.Writer, show func(done float64, note string), finish func()) {
	var (
		mu     sync.Mutex // Guards latest.
		latest string
	)
	bars := mpb.New(mpb.WithOutput(out), mpb.WithWidth(30), mpb.WithRefreshRate(barEvery))
	bar := bars.AddBar(0, // With no total of its own, the bar stays until finish.
		mpb.PrependDecorators(decor.Name(fmt.Sprintf("%-6s", name)), decor.Percentage(decor.WC{W: 6})),
		mpb.AppendDecorators(decor.Any(func(decor.Statistics) string {
			mu.Lock()
			defer mu.Unlock()
			return latest
		})))
	bar.SetTotal(barSteps, false)
	show = func(done float64, note string) {
		mu.Lock()
		latest = note
		mu.Unlock()
		bar.SetCurrent(int64(done * barSteps))
	}
	return bars, show, func() {
		bar.Abort(false)
		bars.Wait()
	}
}

func isTerminal(out io.Writer) bool {
	file, ok := out.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
