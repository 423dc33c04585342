package transfer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

func TestAnImportLeavesOutJustTheLinesBeyondTheFutureLimit(t *testing.T) {
	r, dice := newRig(t), testkit.Rand(t)
	for _, pipe := range []bool{false, true} {
		job := r.job(fmt.Sprint("t", pipe), CSV)
		testkit.Check(t, r.client.AlterTable(t.Context(), job.Table, tern.SetMaxFuture(12*time.Hour)))
		text, wantBad, want := "key,timestamp,f:a\n", []string(nil), []string(nil)
		for i := range 200 {
			lead := time.Duration(dice.IntN(5)-2) * 10 * time.Hour
			at := tern.At(time.Now().Add(lead))
			if text += fmt.Sprintf("k%03d,%dus,v\n", i, at); lead > 12*time.Hour {
				wantBad = append(wantBad, fmt.Sprint(i+2))
			} else {
				want = append(want, fmt.Sprintf("k%03d f:a@%d=v", i, at))
			}
		}
		bad, err := r.importText(&Import{Job: job, Pipe: pipe}, text)
		if err != nil || !slices.Equal(bad, wantBad) || !slices.Equal(r.cells(job.Table), want) {
			t.Errorf("it left out lines %v, not %v: %v", bad, wantBad, err)
		}
	}
}
