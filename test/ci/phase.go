package main

// A phase of a run begins when the one before it has ended. A low priority does not keep a build from
// delaying a test, since the two also share the disk. Simulated jobs do not use that, and fill the idle cores of all phases but the last.
type phase int

const (
	building phase = iota
	flushing
	timing
	closing // For the jobs that run alone.
)

// phase returns the one that waits for the job's end.
func (j *job) phase() phase {
	switch {
	case j.alone:
		return closing
	case j.flushes:
		return flushing
	case j.class == build:
		return building
	}
	return timing
}

func (j *job) mayStartIn(now phase) bool { return j.class == simulated || j.phase() == now }

func currentPhase(jobs []*job) phase {
	now := closing
	for _, j := range jobs {
		if j.outcome == pending || j.outcome == running {
			now = min(now, j.phase())
		}
	}
	return now
}
