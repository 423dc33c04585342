package replay

import "github.com/terntables/tern/internal/base/ids"

// Progress is how far one worker has come with one dead server's log.
type Progress struct {
	Writer         ids.Incarnation
	Tablets        int
	Done, Segments int
}

// Progress lists the replays under way.
func (w *Worker) Progress() (all []Progress) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, st := range w.tasks {
		if st.left.Err() != nil || len(st.plan.Segments) == 0 {
			continue
		}
		p := Progress{Writer: st.plan.Segments[0].File.Writer, Done: int(st.replayed.Load()), Segments: len(st.plan.Segments)}
		for i := range st.plan.Assignments {
			if st.plan.Assignments[i].WorkerIndex == st.self {
				p.Tablets++
			}
		}
		all = append(all, p)
	}
	return all
}
