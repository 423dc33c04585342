// Package timeline decides whether the masters' records continue the history that a node has seen.
//
// etcd's revision cannot tell: masters that start from an old copy of their folders count on from
// there, and soon pass the revision at which they lost track. So, like PostgreSQL, the cluster begins
// a new timeline, with a random ID, whenever a master starts from its own disk. The History lists the
// earlier timelines and the revision at which each ended. A node remembers a Position. Records that
// have gone back end the node's timeline before its revision, or lack that timeline, and always will.
//
// A new timeline is only Proposed. The storage nodes, which have the only other disks, vote on it.
// Nothing is served, changed or deleted in a timeline until it is Confirmed.
//
// The package does no I/O. Package registry stores the History, and follows it for each node.
package timeline

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"slices"
	"time"
)

// ID names a timeline. It is random, so it names the cluster too. Zero is none.
type ID uint64

// Position is how far a node has seen the records go. It is always in a timeline that was Confirmed.
// The zero Position is that of a node that has seen nothing.
type Position struct {
	Generation uint64
	Timeline   ID // Zero if the node was of a version that had no timelines. It is then judged by Revision alone.
	Revision   int64
	// Tick is the revision at which the time was last written. Only Tern raises it, whereas an
	// outside etcd's revision rises with every other user's writes, and when it is restored with a bump.
	Tick int64 `json:",omitzero"`
	// Stamp is like Tick, for the key that any node writes after a change that must not be lost unnoticed. Only storage nodes keep it on their disks.
	Stamp int64 `json:",omitzero"`
	Mark  Mark  `json:",omitzero"` // That stamp's.
	// TokensBefore, unless it is zero, is a revision from which no token was changed until that stamp.
	TokensBefore int64 `json:",omitzero"`
	// Quiet is set only in a stamp that is handed to a storage node.
	Quiet Quiet `json:",omitzero"`
}

// After reports whether p is later than another Position of the same node.
func (p Position) After(q Position) bool {
	return cmp.Or(cmp.Compare(p.Generation, q.Generation), cmp.Compare(p.Revision, q.Revision)) > 0
}

// State says what the storage nodes have made of a timeline. It changes once at most.
type State string

// The states.
const (
	Proposed  State = "proposed"
	Confirmed State = "confirmed"
	Refused   State = "refused"
)

// Cause says why a timeline was proposed.
type Cause string

// The causes. All but Restart are a person's orders.
const (
	Restart      Cause = ""
	Founding     Cause = "founding"
	Recovery     Cause = "recovery"    // From the folder of one master.
	AcceptedLoss Cause = "accept-loss" // A Recovery that stands even if nodes have seen more.
)

// maxPast bounds the History. A node that was away for more timelines is judged by its revision alone.
const maxPast = 256

// Ended is a timeline that was Confirmed, and has a successor.
type Ended struct {
	ID         ID
	Generation uint64
	Last       int64 // Its last revision,
	Tick       int64 `json:",omitzero"` // its last Position.Tick,
	Stamp      int64 `json:",omitzero"` // and its last Position.Stamp, or 1 for none. Zero if an earlier version has written the History.
	Quiet      Quiet `json:",omitzero"`
	// Copied says that mostly copies of the folders confirmed its successor. It may have gone on in the originals.
	Copied bool `json:",omitzero"`
	// Settled says that the vote on its successor showed that to be no copy, and to lack nothing that was acknowledged: see settles.
	Settled bool `json:",omitzero"`
	// Whole says, of one that a recovery has taken from a saved copy, that nothing after Last was acknowledged.
	Whole bool `json:",omitzero"`
}

// Overruled is what a person has accepted the loss of: all that nodes of a lower generation had seen, up to a revision.
// A node that has seen more belongs to a copy of the cluster that has gone on by itself.
type Overruled struct {
	Generation uint64
	Revision   int64
}

// History is the cluster's record of its timelines.
type History struct {
	// Generation rises when a recovery is confirmed. Revisions may then have gone back.
	Generation uint64
	Overruled  Overruled `json:",omitzero"`
	Current    ID
	State      State
	Cause      Cause  `json:",omitzero"`
	Ordered    int64  `json:",omitzero"` // When a person ordered an AcceptedLoss, in Unix seconds.
	Objection  string `json:",omitzero"` // Why Current was Refused.
	// NeedsStores says that a Founding waits for the storage nodes of a new cluster. Silence may only mean that an old cluster's are off.
	NeedsStores bool `json:",omitzero"`
	// Unheard has the failure domains without whose consent Current was Confirmed. They may know better.
	Unheard []string `json:",omitempty"`
	// Lapsed has, until Current is Confirmed, the failure domains that held no lease when the last timeline ended, while others did.
	// They know nothing of how long the others went on.
	Lapsed []string `json:",omitempty"`

	Past    []Ended `json:",omitempty"` // Oldest first.
	Dropped int64   `json:",omitzero"`  // The last revision of the latest timeline that has left Past.
}

// Found returns the History of a new cluster.
func Found(first ID) History { return History{Current: first, State: Proposed, Cause: Founding} }

// Implied returns the History of a cluster that was founded before there were timelines.
func Implied(cluster string) History {
	sum := fnv.New64a()
	_, _ = sum.Write([]byte(cluster)) // It cannot fail.
	return History{Current: ID(sum.Sum64() | 1), State: Confirmed}
}

// FoundingRefused reports whether the cluster never came to be, because a storage node belongs to another.
func (h History) FoundingRefused() bool { return h.Cause == Founding && h.State == Refused }

// Propose returns h with a new timeline. It is given the records' Position.Tick. The result is incomplete until StoredAt is called on it.
func (h History) Propose(next ID, cause Cause, tick int64) History {
	if h.State == Confirmed {
		h.Past = append(slices.Clone(h.Past), Ended{ID: h.Current, Generation: h.Generation, Tick: tick})
	} else if cause == Restart {
		cause = h.Cause // A person's order outlasts a restart.
	}
	if len(h.Past) > maxPast {
		h.Dropped = h.Past[0].Last
		h.Past = h.Past[1:]
	}
	h.Current, h.State, h.Cause, h.Objection = next, Proposed, cause, ""
	return h
}

// Stamped completes the result of Propose with the records' Position.Stamp and Quiet.
func (h History) Stamped(stamp int64, quiet Quiet) History {
	if last := len(h.Past) - 1; last >= 0 && h.Past[last].Last == 0 {
		h.Past = slices.Clone(h.Past)
		h.Past[last].Stamp, h.Past[last].Quiet = max(stamp, 1), quiet
		if last >= listedTimelines {
			old := &h.Past[last-listedTimelines].Quiet
			old.Recent, old.Writers = "", ""
		}
	}
	return h
}

// orderLasts is how long after a person's order to accept a loss the master must start. The order is kept in
// its folder, which may be started, or restored from a snapshot, when the storage nodes have seen much more.
const orderLasts = 15 * time.Minute

// CauseOfRestart returns the Cause for a master that starts from h now. A wrong clock can only make an order lapse.
func (h History) CauseOfRestart(now time.Time) Cause {
	if h.State != Confirmed && h.Cause == AcceptedLoss && now.Sub(time.Unix(h.Ordered, 0)).Abs() > orderLasts {
		return Recovery
	}
	return Restart
}

// StoredAt completes a History with the revision that stored it. A timeline ends just before
// its successor is proposed, and the proposer cannot know that revision beforehand.
func (h History) StoredAt(revision int64) History {
	if last := len(h.Past) - 1; last >= 0 && h.Past[last].Last == 0 {
		h.Past = slices.Clone(h.Past)
		h.Past[last].Last = revision - 1
	}
	return h
}

// EndingAt is StoredAt for a proposer that has found the records to have gone back to a revision.
// Writes that come between that and its proposal must not seem to fill the gap.
func (h History) EndingAt(revision int64) History { return h.StoredAt(revision + 1) }

// Refuse returns h with a node's objection to the proposed timeline.
func (h History) Refuse(objection string) History {
	h.State, h.Objection = Refused, objection
	return h
}

// Holds reports whether the records, now at a revision and a tick, hold all that a node has seen.
func (h History) Holds(seen Position, revision, tick int64) bool {
	switch {
	case seen.Generation < h.Overruled.Generation && seen.Revision <= h.Overruled.Revision:
		return true
	case seen.Generation > h.Generation:
		return false
	case seen.Timeline == h.Current || seen.Timeline == 0:
		return seen.Revision <= revision && seen.Tick <= tick
	}
	if ended, ok := h.find(seen.Timeline); ok {
		return seen.Revision <= ended.Last && seen.Tick <= ended.Tick && ended.hasStamp(seen)
	}
	return seen.Revision <= h.Dropped
}

func (e Ended) hasStamp(seen Position) bool {
	return e.Stamp == 0 || seen.Stamp <= e.Stamp && !e.Quiet.Excludes(seen)
}

// surelyHasStamp is hasStamp, but false if an earlier version has left either without one.
func (e Ended) surelyHasStamp(seen Position) bool {
	return e.Stamp != 0 && seen.Stamp != 0 && e.hasStamp(seen)
}

// Recovered is Recovers for a node that comes after the vote: a recovery has ended its timeline, and has every stamp that it has seen.
func (h History) Recovered(seen Position) bool {
	i := slices.IndexFunc(h.Past, func(e Ended) bool { return e.ID == seen.Timeline })
	next := h.Generation
	if i+1 < len(h.Past) {
		next = h.Past[i+1].Generation
	}
	return i >= 0 && h.Past[i].Generation < next && h.Past[i].surelyHasStamp(seen)
}

// Recovers reports whether a proposed Recovery has every stamp that a node has seen, and so all that was acknowledged.
func (h History) Recovers(seen Position) bool {
	ended, ok := h.find(seen.Timeline)
	return h.Cause == Recovery && ok && ended.ID == h.Past[len(h.Past)-1].ID && ended.surelyHasStamp(seen)
}

// Overrules reports whether the proposed timeline goes on without revisions that voters may have seen. It then takes a saved copy of the records.
func (h History) Overrules(votes []Vote) bool {
	sawMore := func(v Vote) bool { return h.Recovers(v.Seen) && !h.Holds(v.Seen, 0, 0) }
	return h.Cause == AcceptedLoss || slices.ContainsFunc(votes, sawMore)
}

// WentOnWithout reports whether a timeline that has since ended was confirmed after that of
// a Position, and the records lack no stamp that the node has seen.
func (h History) WentOnWithout(seen Position) bool {
	ended, ok := h.find(seen.Timeline)
	return ok && ended.ID != h.Past[len(h.Past)-1].ID && ended.surelyHasStamp(seen)
}

// Lacks says in words what records that do not hold a Position are missing.
func (h History) Lacks(seen Position, revision int64) string {
	if ended, ok := h.find(seen.Timeline); ok {
		revision = ended.Last
	} else if seen.Timeline != h.Current && seen.Timeline != 0 {
		return fmt.Sprintf("revision %d of timeline %x, which the masters have never heard of", seen.Revision, seen.Timeline)
	}
	if seen.Revision <= revision {
		return fmt.Sprintf("a record of revision %d, which the masters lack", max(seen.Tick, seen.Stamp))
	}
	return fmt.Sprintf("revision %d, but the masters' records end at %d", seen.Revision, revision)
}

// Includes reports whether a timeline is the current one, or one that it comes from.
func (h History) Includes(id ID) bool {
	_, ended := h.find(id)
	return ended || id == h.Current
}

// Continues reports whether a client that has seen a revision of a timeline may move to the current one.
func (h History) Continues(id ID, revision int64) bool {
	if ended, ok := h.find(id); ok {
		return revision <= ended.Last && !h.CopiedSince(id) || h.Settled(id) || ended.Generation < h.Generation
	}
	return id == h.Current || revision <= h.Dropped
}

// Settled reports whether a client, server or master that has seen a timeline go on beyond its end may forget that.
// A storage node may not, since it may have obeyed a master that had been replaced.
func (h History) Settled(id ID) bool {
	ended, ok := h.find(id)
	return ok && ended.Settled && ended.Generation == h.Generation && !h.CopiedSince(id)
}

// CopiedSince reports whether the cluster has gone on in copies of its folders since a timeline, with no recovery in between.
func (h History) CopiedSince(id ID) bool {
	i := slices.IndexFunc(h.Past, func(e Ended) bool { return e.ID == id })
	return i >= 0 && h.Past[i].Generation == h.Generation && slices.ContainsFunc(h.Past[i:], func(e Ended) bool { return e.Copied })
}

// EndInThisGeneration returns the end of a timeline, if it is a past one with no recovery since.
func (h History) EndInThisGeneration(id ID) (_ Ended, ok bool) {
	ended, ok := h.find(id)
	return ended, ok && ended.Generation == h.Generation
}

// Began returns the last revision before the current timeline, or zero if that is the first.
func (h History) Began() int64 {
	if len(h.Past) == 0 {
		return 0
	}
	return h.Past[len(h.Past)-1].Last
}

// JustBefore reports whether a timeline is the one before the current, with no recovery or copy in between.
func (h History) JustBefore(id ID) bool {
	last := len(h.Past) - 1
	return last >= 0 && h.Past[last].ID == id && h.Past[last].Generation == h.Generation && !h.Past[last].Copied
}

func (h History) find(id ID) (Ended, bool) {
	i := slices.IndexFunc(h.Past, func(e Ended) bool { return e.ID == id })
	if i < 0 {
		return Ended{}, false
	}
	return h.Past[i], true
}

// NewID returns a random ID, which is not zero.
func NewID() ID {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It cannot fail.
	return ID(binary.LittleEndian.Uint64(random[:]) | 1)
}
