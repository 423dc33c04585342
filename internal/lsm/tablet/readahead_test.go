package tablet

import (
	"fmt"
	"testing"
)

func TestBugScansReadAheadWithoutBound(t *testing.T) {
	const files, cells, scans = 8, 400, 64
	r := newRig(t, 1<<20)
	tab := r.openPlain()
	for file := range files {
		for i := range cells {
			r.apply(tab, hugeCell(fmt.Sprintf("%03d/%d", i, file), i, 8<<10))
		}
		r.flush(tab)
	}
	v := tab.View(r.pos)
	defer v.Close()
	before := liveHeap()
	for range scans {
		scan := v.ScanForClient(t.Context(), everything, ScanOptions{Once: true})
		defer scan.Close()
		for seen := 0; seen < files*cells/4; {
			span, err := scan.Next()
			r.check(err)
			seen += span.To - span.From
		}
	}
	if held := liveHeap() - before; held > 256<<20 {
		t.Errorf("%d scans of %d files hold %d MiB", scans, files, held>>20)
	}
}
