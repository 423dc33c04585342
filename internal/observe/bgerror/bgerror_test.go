package bgerror

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFailureIsLoggedOnceAndShownUntilItPasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Board
		var lines strings.Builder
		log := slog.New(slog.NewTextHandler(&lines, nil))
		expect := func(logged int, notes ...string) {
			t.Helper()
			if n := strings.Count(lines.String(), "\n"); n != logged || !slices.Equal(b.Notes(), notes) {
				t.Errorf("%d lines and the notes %q; want %d and %q", n, b.Notes(), logged, notes)
			}
		}
		b.Report(log, "b", errors.New("old"))
		b.Report(log, "b", errors.New("new"))
		b.Report(log, "a", errors.New("x"))
		expect(2, "trouble a: x", "trouble b: new")
		b.Report(log, "a", nil)
		expect(2, "trouble b: new")
		time.Sleep(life + 1)
		expect(2)
		b.Report(log, "b", errors.New("again"))
		expect(3, "trouble b: again")
	})
}
