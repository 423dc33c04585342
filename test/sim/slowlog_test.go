package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/sim/world"
)

func TestAWriteThatWaitsForSlowDisksIsLoggedWithThatStep(t *testing.T) {
	t.Parallel()
	simulate(t, calm(), func(tr *trial) {
		tr.must(tr.admin.CreateTable(tr.ctx, tern.Schema{Name: "archive", Families: []tern.Family{{Name: "f"}}}))
		a := archive{tr, tr.admin.Table("archive")}
		write := func() { a.each(1, false, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(i, time.Now(), 10)) }) }
		write()
		if lines := tr.diary.count("request=write"); lines > 0 {
			t.Errorf("a fast write made %d lines", lines)
		}
		defer tr.Intercept(func(s world.Step) world.Fate {
			if s.What == "sync" {
				time.Sleep(600 * time.Millisecond)
			}
			return world.Proceed
		})()
		write()
		if tr.diary.count("request=write") != 1 || tr.diary.count(`steps="log `) == 0 {
			t.Error("no line says that the write waited for the log")
		}
	})
}
