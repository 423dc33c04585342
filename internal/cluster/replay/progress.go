package replay

import "github.com/terntables/tern/internal/base/ids"

// Progress is how far one heir has come with one dead server's log.
type Progress struct {
	Writer         ids.Incarnation
	Tablets        int
	Done, Segments int
}

// Progress lists the replays under way.
func (w *Worker) Progress() (all []Progress) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, d := range w.duties {
		if d.left.Err() != nil || len(d.plan.Segments) == 0 {
			continue
		}
		p := Progress{Writer: d.plan.Segments[0].File.Writer, Done: int(d.replayed.Load()), Segments: len(d.plan.Segments)}
		for i := range d.plan.Bequests {
			if d.plan.Bequests[i].Heir == d.heir {
				p.Tablets++
			}
		}
		all = append(all, p)
	}
	return all
}
