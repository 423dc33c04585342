package main

import "cmp"

const (
	// setSize is how many cores a timed job may use. One that floods its server can then starve only its own set.
	setSize = 8
	// A timed job is charged more than its average, since it comes in bursts, and something even if it only waits.
	burstiness  = 2
	leastCharge = 0.25
	// Jobs that give way are started up to this many times the cores, so that none idles when some of them wait.
	overbooking  = 1.25
	memoryMargin = 1.25
)

// A machine keeps account of what the running jobs are expected to use.
type machine struct {
	cores             []int
	sets              []*pool // For timed jobs.
	builds, simulated *pool   // Each has all the cores.
	memory, usedMiB   int
	jobs              int
	// reserved is the set that the first job without room waits for. Otherwise small jobs would
	// take each place as it came free. The queue clears it before each pass.
	reserved *pool
}

type pool struct {
	cores    []int
	capacity float64
	load     float64
	jobs     int
}

// A place is a running job's share of the machine.
type place struct {
	pool    *pool
	load    float64
	memory  int
	threads int // Zero leaves it as many as the pool has cores.
}

func newMachine(cores []int, memory int) *machine {
	all := overbooking * float64(len(cores))
	m := &machine{cores: cores, memory: memory, builds: &pool{cores: cores, capacity: all}, simulated: &pool{cores: cores, capacity: all}}
	for i, n := 0, max(1, len(cores)/setSize); i < n; i++ {
		set := cores[i*len(cores)/n : (i+1)*len(cores)/n]
		m.sets = append(m.sets, &pool{cores: set, capacity: float64(len(set))})
	}
	return m
}

// admit finds room for a job, if there is any. One that is too large for the machine has room when nothing competes with it.
func (m *machine) admit(j *job) (place, bool) {
	p := place{memory: int(memoryMargin * float64(j.expected.memory)), threads: j.threads}
	switch j.class {
	case timed:
		p.pool, p.load = m.roomiestSet(), j.charge()
		if p.pool == nil {
			return place{}, false
		}
		if j.ownCores {
			p.load = p.pool.capacity
		}
		if m.reserved == nil && !p.pool.fits(p.load) {
			m.reserved = p.pool
		}
	case simulated:
		if m.builds.jobs > 0 && m.builds.load+m.simulated.load >= float64(len(m.cores)) { // The timed jobs wait for the builds.
			return place{}, false
		}
		// On the seeded runtime each keeps one core busy, and so do most on the stock one.
		p.pool, p.load, p.threads = m.simulated, 1, cmp.Or(j.threads, fewThreads)
	case build:
		p.pool, p.load = m.builds, min(max(j.expected.cores(), 1), fewThreads)
	}
	if !p.pool.fits(p.load) || m.jobs > 0 && m.usedMiB+p.memory > m.memory {
		return place{}, false
	}
	m.account(p, 1)
	return p, true
}

// charge is how many cores of its set a timed job takes.
func (j *job) charge() float64 { return leastCharge + burstiness*j.expected.cores() }

func (m *machine) roomiestSet() (best *pool) {
	for _, set := range m.sets {
		if set != m.reserved && (best == nil || set.capacity-set.load > best.capacity-best.load) {
			best = set
		}
	}
	return best
}

func (p *pool) fits(load float64) bool { return p.jobs == 0 || p.load+load <= p.capacity }

func (m *machine) release(p place) { m.account(p, -1) }

func (m *machine) account(p place, sign int) {
	p.pool.load += float64(sign) * p.load
	p.pool.jobs += sign
	m.usedMiB += sign * p.memory
	m.jobs += sign
}
