package transfer

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/terntables/tern/internal/base/testkit"
)

// B1118.
func TestBugASurveyThatBreaksOffMakesNoLineBad(t *testing.T) {
	r := newRig(t)
	text := "key\tf:a\tf:b\nw\tx\ty\n" + strings.Repeat("\t\t\n", chunkBytes/2) + "x\t12.600\t\ny\t52.50001\t\n"
	job, broken := r.job("t", CSV), errors.New("the reading broke off")
	for _, header := range []string{"", "key\tf:a\tf:b\n"} {
		im := &Import{Job: job, reread: func() io.ReadCloser {
			return io.NopCloser(io.MultiReader(strings.NewReader(header), iotest.ErrReader(broken)))
		}}
		if bad, err := r.importText(im, text); len(bad) > 0 || !errors.Is(err, broken) || !errors.Is(err, errResumable) {
			t.Fatalf("the lines %v are bad, and the import gave %v", bad, err)
		}
		job.Resume = true
	}
	bad, err := r.importText(&Import{Job: job, reread: func() io.ReadCloser { return io.NopCloser(strings.NewReader(text)) }}, text)
	testkit.Check(t, err)
	testkit.Equal(t, "the bad lines and the cells", [2]int{len(bad), len(r.cells("t"))}, [2]int{0, 4})
}
