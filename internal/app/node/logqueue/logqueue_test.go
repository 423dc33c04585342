package logqueue

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// sink takes each write after a wait.
type sink struct {
	wait func()
	mu   sync.Mutex
	text strings.Builder
}

func (s *sink) Write(p []byte) (int, error) {
	s.wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.text.Write(p)
}

func (s *sink) lines() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return strings.Split(strings.TrimSuffix(s.text.String(), "\n"), "\n")
}

func TestASoundLogHasEachLineBeforeItsWriterGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out := &sink{wait: func() { time.Sleep(50 * time.Microsecond) }}
		log := New(out).Logger(Text)
		for i := range 100 {
			log.Info("line")
			testkit.Equal(t, "the lines", len(out.lines()), i+1)
		}
	})
}

// B1127.
func TestBugASlowLogHoldsUpItsWriters(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 15 * time.Millisecond, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			out := &sink{wait: func() { time.Sleep(delay) }}
			q, began := New(out), time.Now()
			log := q.Logger(Text)
			for i := range 1000 {
				log.Info("line", "n", i)
			}
			testkit.Equal(t, "the writer's wait", time.Since(began), patience)
			q.Flush()
			testkit.Equal(t, "the lines", len(out.lines()), 1000)
			for i, line := range out.lines() {
				testkit.Equal(t, "the order", strings.HasSuffix(line, fmt.Sprint(" n=", i)), true)
			}
		})
	}
}

// B1127.
func TestBugAHungLogStopsItsWriters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const written = 1000
		back := make(chan struct{})
		out := &sink{wait: func() { <-back }}
		q, began := New(out), time.Now()
		log := q.Logger(Text)
		for i := range written {
			log.Info(strings.Repeat("x", 2*maxBytes/written), "n", i)
		}
		q.Flush()
		testkit.Equal(t, "the wait of the writer and of the exit", time.Since(began), patience+flushTimeout)
		testkit.Equal(t, "the queue is bounded", q.bytes <= maxBytes, true)

		close(back)
		q.Flush()
		lines := out.lines()
		testkit.Equal(t, "the gap is told of", strings.HasSuffix(lines[1], fmt.Sprint(" lines=", written-(len(lines)-1))), true)
		testkit.Equal(t, "the last line is kept", strings.HasSuffix(lines[len(lines)-1], fmt.Sprint(" n=", written-1)), true)
	})
}

// B1233.
func TestBugACommandsLastErrorIsLostBehindASlowReader(t *testing.T) {
	for _, node := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			out := &sink{wait: func() { time.Sleep(time.Hour) }}
			q := New(out)
			if node {
				q.Logger(Text)
			}
			q.WriteLast("why\n")
			q.Flush()
			testkit.Equal(t, "it has waited for the reader", out.lines()[0] == "why", !node)
			time.Sleep(time.Hour)
		})
	}
}
