package transfer

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// replacedOutput does something when it is first written to.
type replacedOutput struct {
	bytes.Buffer
	first func()
}

func (o *replacedOutput) Write(p []byte) (int, error) {
	o.first()
	return o.Buffer.Write(p)
}

// The table is dropped and made again while the export waits for its output.
// An export that succeeds must be of one table.
func TestBugExportGoesOnInALaterTable(t *testing.T) {
	const rows = 40
	r := newRig(t)
	var cuts [][]byte
	var batch tern.Batch
	for i := range rows {
		cuts = append(cuts, fmt.Appendf(nil, "%02d", i))
		batch.Put(cuts[i], "f", nil, 1000, []byte("v"))
	}
	job := r.job("t", JSONLines, cuts[1:]...)
	testkit.Check(t, r.client.Table("t").Write(t.Context(), &batch))

	out := &replacedOutput{first: sync.OnceFunc(func() {
		for _, err := range r.client.Table("t").Scan(t.Context(), tern.All()) { // Time for the worker to get as far as it can.
			testkit.Check(t, err)
		}
		testkit.Check(t, r.client.DropTable(t.Context(), "t"))
		r.job("t", JSONLines)
	})}
	err := (&Export{Job: job, Workers: 1}).To(t.Context(), out)
	if got := bytes.Count(out.Bytes(), []byte("\n")); err == nil && got != rows {
		t.Errorf("the export succeeded with %d rows, of a table that had %d and then none", got, rows)
	}
}
