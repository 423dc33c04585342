package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// output is a command's standard output. The first error in writing it is kept
// for flush to return.
type output struct {
	w    *bufio.Writer
	json bool
	lost error // Why some value could not be encoded.
}

func (o *output) flush() error { return cmp.Or(o.w.Flush(), o.lost) }

func (o *output) printf(format string, args ...any) { _, _ = fmt.Fprintf(o.w, format, args...) }

// either prints value as a line of JSON, or else calls forPeople.
func (o *output) either(value any, forPeople func()) {
	if !o.json {
		forPeople()
		return
	}
	encoder := json.NewEncoder(o.w)
	encoder.SetEscapeHTML(false)
	o.lost = cmp.Or(o.lost, encoder.Encode(value))
}

// done reports a change that has no result, unless it failed.
func (o *output) done(err error, format string, args ...any) error {
	if err == nil {
		o.either(map[string]bool{"ok": true}, func() { o.printf(format+"\n", args...) })
	}
	return err
}

// table prints a heading and n lines in columns, which tabs separate.
func (o *output) table(heading string, n int, line func(i int) string) {
	w := tabwriter.NewWriter(o.w, 0, 0, 2, ' ', 0)
	_, _ = io.WriteString(w, heading+"\n")
	for i := range n {
		_, _ = io.WriteString(w, line(i)+"\n")
	}
	_ = w.Flush()
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

func count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return humanize.Comma(int64(n)) + " " + noun + "s"
}

// orEmpty makes a nil slice [] in JSON, and not null.
func orEmpty[T any](s []T) []T { return append([]T{}, s...) }
