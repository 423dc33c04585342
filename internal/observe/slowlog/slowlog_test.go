package slowlog

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowRequestIsLoggedWithItsStepsAndAFastOneIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		l := Log{Logger: slog.New(slog.NewTextHandler(&out, nil))}
		var trace Trace
		for _, unit := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
			began := time.Now()
			trace.Begin(began)
			for i, name := range []string{"nothing", "scan", "fence", "scan"} {
				time.Sleep(time.Duration(i) * unit)
				Of(With(t.Context(), &trace)).Spent(name)
			}
			time.Sleep(unit)
			l.End("read", &trace, time.Since(began), nil)
		}
		const want = `request=read took=700ms steps="scan 400ms, fence 200ms, other 100ms"`
		if got := out.String(); strings.Count(got, "\n") != 1 || !strings.Contains(got, want) {
			t.Errorf("the log has %q", got)
		}
	})
}

func TestAStallMakesFewLinesAndHidesNoLongerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		l := Log{Logger: slog.New(slog.NewTextHandler(&out, nil))}
		for range burst + 100 {
			l.End("write", new(Trace), Threshold, nil)
		}
		l.End("write", new(Trace), 3*time.Second, nil)
		l.End("read", new(Trace), Threshold, nil)
		if got := out.String(); strings.Count(got, "\n") != burst+2 || !strings.Contains(got, "omitted=100") || l.Total() != burst+102 {
			t.Errorf("of %d requests the log has %q", l.Total(), got)
		}
	})
}

func TestAFastRequestAllocatesNothing(t *testing.T) {
	var l Log
	var trace Trace
	ctx := With(t.Context(), &trace)
	if n := testing.AllocsPerRun(100, func() {
		trace.Begin(time.Now())
		Of(ctx).Spent("log")
		l.End("write", &trace, time.Millisecond, nil)
	}); n > 0 {
		t.Errorf("it made %v allocations", n)
	}
}

func BenchmarkAWritesTrace(b *testing.B) {
	var trace Trace
	ctx, began := With(b.Context(), &trace), time.Now()
	for b.Loop() {
		trace.Begin(began)
		for _, name := range []string{"queue", "memory", "order", "apply", "log"} {
			Of(ctx).Spent(name)
		}
	}
}
