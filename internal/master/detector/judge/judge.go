// Package judge decides which servers have failed though they hold their leases, and whether the leader has.
// It makes no call and reads no clock.
//
// A fence keeps any ruling safe. But a wrong one costs a recovery, whose load invites the next. So in doubt it leaves a peer to its lease.
package judge

import (
	"maps"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/health"
	"github.com/terntables/tern/internal/base/ids"
)

const (
	// LeastPatience is how long a peer's heartbeat must be overdue in a calm cluster.
	LeastPatience = time.Second
	// DefaultLease is the longest lease that is ended early. Who sets a longer one wants a silent node waited for.
	DefaultLease = 5 * LeastPatience
	// slack is the patience that a lateness earns, as a multiple of it.
	slack = 10
	// recovery is how long after a death the cluster is taken to be busy with it. Each death in that time doubles the patience.
	recovery = 30 * time.Second
	// slowFor is how long a server must have given no quick answer before it is relieved. It gets tablets again after as long.
	slowFor = 30 * time.Second
	// Of so many servers, one may fail for reasons of its own. If more do, the cause is shared, and may be one that a recovery would add to.
	serversPerFault = 10
)

// Peer is what is known of one server, or of the leader.
type Peer struct {
	health.State
	ID      ids.Incarnation // Any number that is new with each lease.
	Name    string
	Addr    string
	Machine string
	Lease   time.Duration
	Refused bool // Its port has been found closed since it was last heard.
	Leaving bool // It has been told to stop.
	Tablets bool // It may have some.
	Able    bool // It reports, and would take tablets.
}

// Fault is a reason to give a server no tablets.
type Fault uint8

// The faults, from the least grave.
const (
	Slow     Fault = iota + 1 // It hands its tablets over.
	Late                      // It keeps them for now.
	Stalling                  // It is too slow to hand them over, and is evicted.
	CutOff                    // It cannot, and is evicted.
)

// Standing is what is held against a server.
type Standing struct {
	Fault Fault
	Why   string // For CutOff.
}

// Ruling is what to do now.
type Ruling struct {
	Standings map[string]Standing        // By name, since a server that is evicted soon joins again, no better off than before.
	Evict     map[ids.Incarnation]string // With the reason.
	// Witnesses are to call the Suspects for as long as Within, and the outcome is to be given to Conclude.
	Suspects []Peer
	Within   time.Duration
	// Many says that the suspects are too many to be evicted, unless they share a machine or a failure domain.
	Many bool
	// Next is how soon to weigh again.
	Next time.Duration
}

// Inquiry is what witnesses have said about the suspects of a Ruling.
type Inquiry struct {
	Began    time.Time
	Suspects []Peer
	Asked    int      // Witnesses.
	Silent   [][]bool // For each that has answered, which of the suspects it missed.
	// DomainDown says that the storage nodes of a failure domain have fallen silent too.
	DomainDown bool
}

// Judge remembers little, so a new leader's needs no history: each heartbeat says how late its sender has been. The zero value is ready.
type Judge struct {
	// Standby says that its one peer is the leader.
	Standby bool

	files      map[ids.Incarnation]*file // Nil before the first peer is weighed.
	deaths     []time.Time               // Within the last recovery. Those who die together count once.
	slow       map[string]time.Time      // By name, when it was last found slow.
	suspicions map[string]suspicion      // By name.
}

// file is what the judge keeps on one peer.
type file struct {
	since    time.Time // When it was first weighed.
	newcomer bool      // It has joined under this judge's eyes.
	vouched  time.Time // When a witness last reached it.
	leaving  bool
	present  bool // Only note uses it.
}

// Weigh takes the lateness of the judge's own process, and all its peers.
func (j *Judge) Weigh(now time.Time, own time.Duration, peers []Peer) Ruling {
	j.note(now, peers)
	r := Ruling{Standings: map[string]Standing{}, Evict: map[ids.Incarnation]string{}, Next: health.BeatEvery}
	if !j.Standby {
		j.weighSpeed(now, peers, &r)
	}
	j.weighSilence(now, own, peers, &r)
	if !j.Standby {
		j.weighStalls(peers, &r)
	}
	for name, s := range j.suspicions {
		if s.strikes >= Rounds {
			r.Standings[name] = Standing{CutOff, s.why}
		}
	}
	return r
}

// note keeps a file on each peer, and counts those that have gone as deaths.
func (j *Judge) note(now time.Time, peers []Peer) {
	first := j.files == nil
	if first && len(peers) > 0 {
		j.files = map[ids.Incarnation]*file{}
	}
	for _, p := range peers {
		if j.files[p.ID] == nil {
			j.files[p.ID] = &file{since: now, newcomer: !first && !j.Standby}
		}
		j.files[p.ID].leaving, j.files[p.ID].present = p.Leaving, true
	}
	j.deaths = slices.DeleteFunc(j.deaths, func(at time.Time) bool { return now.Sub(at) > recovery })
	for id, f := range j.files {
		if f.present {
			f.present = false
		} else if delete(j.files, id); !f.leaving && (len(j.deaths) == 0 || now.Sub(j.deaths[len(j.deaths)-1]) > LeastPatience) {
			j.deaths = append(j.deaths, now)
		}
	}
}

// overdue returns for how long nobody has heard a peer's next heartbeat.
func (j *Judge) overdue(now time.Time, p Peer) time.Duration {
	f := j.files[p.ID]
	return min(now.Sub(p.Heard)-health.BeatEvery, now.Sub(f.vouched), now.Sub(f.since))
}

// patience returns how long a peer may be overdue, given how late the judge and the other peers have been.
func (j *Judge) patience(p Peer, others time.Duration) time.Duration {
	patience := LeastPatience
	for _, death := range j.deaths {
		if death.Before(p.Heard) && patience < DefaultLease { // One that fell silent earlier was not overwhelmed by that recovery.
			patience *= 2
		}
	}
	return max(patience, slack*max(p.Lateness, others))
}

// few is how many of some servers may fail at once for reasons of their own.
func few(peers []Peer) int { return max(1, len(peers)/serversPerFault) }

// crowdLateness is that of the latest peer, or in a large cluster of the latest after a few: there one always has troubles of its own.
func crowdLateness(peers []Peer) time.Duration {
	if len(peers) == 0 {
		return 0
	}
	all := make([]time.Duration, len(peers))
	for i, p := range peers {
		all[i] = p.Lateness
	}
	slices.Sort(all)
	return all[len(all)-1-len(all)/serversPerFault]
}

// weighSilence begins an inquiry once some peer is late. It takes in all that may have failed with that one, and lasts until the last would be silent.
func (j *Judge) weighSilence(now time.Time, own time.Duration, peers []Peer, r *Ruling) {
	others := max(own, crowdLateness(peers))
	var suspects []Peer
	var within time.Duration
	overdue, due := 0, false
	for _, p := range peers {
		by, patience, f := j.overdue(now, p), j.patience(p, others), j.files[p.ID]
		if j.Standby && p.Refused && p.Lease <= DefaultLease && now.Sub(f.vouched) > patience {
			r.Suspects, r.Within = peers, health.BeatEvery/2
			return
		}
		if by < health.BeatEvery/2 {
			r.Next = min(r.Next, patience/2-by)
			continue
		}
		overdue++
		late := health.Judge(by, patience) >= health.Late
		if late {
			r.Standings[p.Name] = Standing{Fault: Late}
		} else {
			r.Next = min(r.Next, patience/2-by)
		}
		// A newcomer that was never heard has been given nothing. If it is cut off, it would be evicted again and again.
		if p.Lease > DefaultLease || patience >= DefaultLease || f.newcomer && p.Heard.Before(f.since) {
			continue
		}
		suspects, within, due = append(suspects, p), max(within, patience-by, patience/2), due || late
	}
	if !j.Standby && 2*overdue > len(peers) { // The fault may be the judge's, and too few would be left to take their tablets.
		maps.DeleteFunc(r.Standings, func(_ string, s Standing) bool { return s.Fault == Late })
	} else if due {
		r.Suspects, r.Within, r.Many = suspects, within, len(suspects) > few(peers)
	}
}

// Conclude returns the suspects that have failed: nobody has heard them for as long as they are owed, and at least half of the witnesses
// have tried. The other arguments are as for Weigh, and as of now.
func (j *Judge) Conclude(now time.Time, own time.Duration, peers []Peer, q Inquiry) (failed []Peer) {
	j.note(now, peers)
	others := max(own, crowdLateness(peers))
	for i, suspect := range q.Suspects {
		at := slices.IndexFunc(peers, func(p Peer) bool { return p.ID == suspect.ID })
		if at < 0 {
			continue
		}
		p := peers[at]
		if slices.ContainsFunc(q.Silent, func(missed []bool) bool { return i >= len(missed) || !missed[i] }) {
			j.files[p.ID].vouched = now
		} else if p.Heard.Before(q.Began) && (j.Standby && p.Refused || health.Judge(j.overdue(now, p), j.patience(p, others)) == health.Silent) {
			failed = append(failed, p)
		}
	}
	if len(q.Silent) < 2 || 2*len(q.Silent) < q.Asked || !j.Standby && !q.DomainDown && j.causes(now, failed, peers) > few(peers) {
		return nil
	}
	return failed
}

// causes counts the faults that it takes to silence some peers. A machine is one, if nothing on it is heard.
func (j *Judge) causes(now time.Time, failed, peers []Peer) (n int) {
	runs, down := map[string]bool{}, map[string]bool{}
	for _, p := range peers {
		runs[p.Machine] = runs[p.Machine] || j.overdue(now, p) < health.BeatEvery
	}
	for _, p := range failed {
		if runs[p.Machine] || !down[p.Machine] {
			n++
		}
		down[p.Machine] = true
	}
	return n
}

// weighStalls goes by the servers' own meters. It takes no tablets from one that is settling: after a shared stall, one is always the last to be steady.
func (j *Judge) weighStalls(peers []Peer, r *Ruling) {
	unsteady := count(peers, func(p Peer) bool { return p.Steadiness != health.Steady && p.Steadiness != health.Calmed })
	shared := unsteady >= len(peers) || unsteady > few(peers)
	relief := slices.ContainsFunc(peers, func(p Peer) bool { return p.Steadiness < health.Stalling && j.couldRelieve(p) })
	for _, p := range peers {
		loses := p.Tablets && p.Steadiness == health.Stalling && !shared
		if loses || !p.Tablets && p.Steadiness >= health.Stalling {
			r.Standings[p.Name] = Standing{Fault: Stalling}
		}
		if loses && relief {
			r.Evict[p.ID] = "it kept stalling: its process stood still for over half of the time"
		}
	}
}

func (j *Judge) couldRelieve(p Peer) bool { return p.Able && j.suspicions[p.Name].strikes < Rounds }

// weighSpeed finds the few servers that answer, but never quickly, while most others do. A busy one gets some answer out in time.
// If it does not, its own meter shows why, and its tablets would only slow the next server.
func (j *Judge) weighSpeed(now time.Time, peers []Peer, r *Ruling) {
	quick := count(peers, func(p Peer) bool { return now.Sub(p.Quick) < slowFor/2 })
	slow := func(p Peer) bool {
		return min(now.Sub(p.Quick), now.Sub(j.files[p.ID].since)) > slowFor && now.Sub(p.Heard) < DefaultLease && p.Lateness < health.QuickAnswer
	}
	if j.slow == nil {
		j.slow = map[string]time.Time{}
	}
	alone := quick > 0 && len(peers)-quick <= few(peers)
	for _, p := range peers {
		if alone && slow(p) {
			j.slow[p.Name] = now
		}
	}
	maps.DeleteFunc(j.slow, func(_ string, at time.Time) bool { return now.Sub(at) > slowFor })
	for name := range j.slow {
		r.Standings[name] = Standing{Fault: Slow}
	}
}

func count(peers []Peer, matches func(Peer) bool) (n int) {
	for _, p := range peers {
		if matches(p) {
			n++
		}
	}
	return n
}
