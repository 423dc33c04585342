package timeline

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// restarted returns h after a restart that was proposed at a revision, and confirmed.
func restarted(h History, next ID, revision int64) History {
	h = h.Propose(next, Restart, 0).StoredAt(revision)
	h.State = Confirmed
	return h
}

func at(generation uint64, id ID, revision int64) Position {
	return Position{Generation: generation, Timeline: id, Revision: revision}
}

func founded() History { return History{Current: 1, State: Confirmed} }

func TestOldRecordsNeverCatchUpWithANodeThatHasSeenMore(t *testing.T) {
	own, old := restarted(founded(), 2, 501), restarted(founded(), 3, 401)
	for _, c := range []struct {
		name    string
		history History
		seen    Position
		want    bool
	}{
		{"a new node", old, Position{}, true},
		{"a node that is behind", old, at(0, 1, 400), true},
		{"the same node on its own records", own, at(0, 1, 500), true},
		{"one revision is missing", old, at(0, 1, 401), false},
		{"a timeline is missing", old, at(0, 2, 502), false},
		{"a node that has followed the old records", own, at(0, 3, 402), false},
		{"the current timeline has gone back", own, at(0, 2, 9001), false},
		{"a later generation", own, at(1, 2, 502), false},
		{"a version without timelines", own, Position{Revision: 600}, true},
		{"such a version that has seen more", own, Position{Revision: 9001}, false},
		{"restarted again", restarted(old, 4, 8000), at(0, 1, 401), false},
	} {
		if got := c.history.Holds(c.seen, 9000, 0); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}

// A master that is refused and restarted again and again raises its revision each time.
func TestProposalsThatAreNotConfirmedDoNotLengthenThePast(t *testing.T) {
	h := founded()
	for i := range 200 {
		h = h.Propose(ID(2+i), Restart, 0).StoredAt(int64(401 + 2*i)).Refuse("old")
	}
	if len(h.Past) != 1 || h.Holds(at(0, 1, 401), 900, 0) {
		t.Errorf("the past is %v", h.Past)
	}
}

func TestThePastIsBoundedAndANodeThatWasLongAwayReturns(t *testing.T) {
	h := founded()
	for i := range 2 * maxPast {
		h = restarted(h, ID(2+i), int64(100+10*i))
	}
	if len(h.Past) != maxPast || !h.Holds(at(0, 1, 50), 1e6, 0) || h.Holds(at(0, 9999, h.Dropped+1), 1e6, 0) {
		t.Errorf("%d timelines are kept, and the rest end at %d", len(h.Past), h.Dropped)
	}
}

// An outside etcd was restored with a bump of its revision.
func TestARevisionThatOthersHaveRaisedHidesNoLoss(t *testing.T) {
	h := founded().Propose(2, Restart, 400).StoredAt(1e6)
	seen := Position{Timeline: 1, Revision: 500, Tick: 498}
	if h.Holds(seen, 1e6, 400) || founded().Holds(seen, 1e6, 400) || !founded().Holds(seen, 1e6, 498) {
		t.Error("the tick is not heeded")
	}
}

// voters are named by their domain and a digit. Those with a 0 are lost.
func voters(names string) (all []Voter) {
	for name := range strings.FieldsSeq(names) {
		all = append(all, Voter{Name: name, Domain: name[:1], Lost: name[1] == '0'})
	}
	return all
}

func TestTally(t *testing.T) {
	const three = "a1 b1 c1"
	for _, c := range []struct {
		name            string
		cause           Cause
		voters, consent string // A consent that ends in ! is a person's, and one in ? an empty disk's.
		waited          time.Duration
		want            State
	}{
		{"all", Restart, three, three, 0, Confirmed},
		{"a majority waits for the rest", Restart, three, "a1 b1", minorityWait - 1, Proposed},
		{"but not for long", Restart, three, "a1 b1", minorityWait, Confirmed},
		{"a minority, however late", Restart, three, "a1", time.Hour, Proposed},
		{"strangers do not count", Restart, three, "a1 x1 y1", time.Hour, Proposed},
		{"half", Restart, three + " d1", "a1 b1", time.Hour, Proposed},
		{"one machine with many disks", Restart, three + " a2 a3", "a1 a2 a3", time.Hour, Proposed},
		{"all but that machine", Restart, three + " a2 a3", "b1 c1", minorityWait, Confirmed},
		{"a person stands in for one", Restart, three, "a1 b1!", minorityWait, Confirmed},
		{"but not for all", Restart, three, "a1! b1! c1!", time.Hour, Proposed},
		{"one new disk", Restart, three, "a1 b1 c1?", 0, Confirmed},
		{"empty disks make no majority", Restart, three, "a1 b1? c1?", time.Hour, Proposed},
		{"a lost node is not waited for", Restart, "a1 b1 c0", "a1 b1", 0, Confirmed},
		{"but it may vote", Restart, "a1 b1 c0", "a1? b1 c0", 0, Confirmed},
		{"records from before the storage nodes", Restart, "", "", time.Hour, Proposed},
		{"records in which all are lost", Restart, "a0 b0 c0", "", time.Hour, Proposed},
		{"a recovery needs a majority too", Recovery, three, "a1", time.Hour, Proposed},
		{"a loss is not accepted with one", AcceptedLoss, three, "a1", time.Hour, Proposed},
		{"unless a person gives up another", AcceptedLoss, three, "a1 b1!", minorityWait, Confirmed},
		{"it waits for nodes that the folder does not know", AcceptedLoss, three, three, minorityWait - 1, Proposed},
		{"and never with none", AcceptedLoss, three, "", time.Hour, Proposed},
		{"a founding waits for objections", Founding, "", "a1 b1", ObjectionWait - 1, Proposed},
		{"but not for ever", Founding, "", "", ObjectionWait, Confirmed},
		{"nor once it has its storage nodes", Founding, "", three, 0, Confirmed},
	} {
		votes := []Vote{{Node: "c1", Timeline: 1}} // On another proposal.
		for node := range strings.FieldsSeq(c.consent) {
			node, excused := strings.CutSuffix(node, "!")
			node, empty := strings.CutSuffix(node, "?")
			votes = append(votes, Vote{Node: node, Timeline: 2, Excused: excused, Empty: empty})
		}
		if h, _ := founded().Propose(2, c.cause, 0).Tally(voters(c.voters), votes, c.waited); h.State != c.want {
			t.Errorf("%s: the timeline is %s", c.name, h.State)
		}
	}
}

func TestOnlyAnAcceptedLossOverrulesNodesAndOnlyAsFarAsTheyHadSeen(t *testing.T) {
	votes := []Vote{{Node: "a1", Timeline: 3, Seen: at(0, 1, 400)}, {Node: "b1", Timeline: 3, Seen: at(4, 77, 600)}}
	proposed := founded().Propose(2, AcceptedLoss, 0).StoredAt(401).Propose(3, Restart, 0)
	if _, missing := proposed.Tally(voters("a1 b1"), votes[:1], 0); !slices.Equal(missing, []string{"b1"}) {
		t.Errorf("it waits for %v", missing)
	}
	h, _ := proposed.Tally(voters("a1 b1"), votes, minorityWait)
	if h.Generation != 5 || !h.Holds(at(4, 77, 600), 402, 0) || h.Holds(at(4, 77, 601), 402, 0) {
		t.Errorf("the accepted loss leaves %+v", h)
	}
	if next := restarted(h, 4, 500); h.JustBefore(1) || !next.JustBefore(3) || !next.Includes(1) || next.Includes(77) || next.Cause != Restart {
		t.Errorf("the next restart leaves %+v", next)
	}

	plain, _ := founded().Propose(3, Recovery, 0).StoredAt(401).Tally(voters("a1"), votes[:1], 0)
	if plain.Generation != 1 || !plain.Holds(at(0, 1, 400), 402, 0) || plain.Holds(at(0, 1, 401), 402, 0) {
		t.Errorf("a plain recovery leaves %+v", plain)
	}
}

func TestAnOrderToAcceptALossLapses(t *testing.T) {
	given := time.Unix(1_800_000_000, 0)
	h := founded().Propose(2, AcceptedLoss, 0)
	h.Ordered = given.Unix()
	for after, want := range map[time.Duration]Cause{time.Minute: AcceptedLoss, time.Hour: Recovery, -time.Hour: Recovery} {
		if got := h.Propose(3, h.CauseOfRestart(given.Add(after)), 0).Cause; got != want {
			t.Errorf("a start after %v has the cause %q", after, got)
		}
	}
}

// B69: only a node that knows of no lost stamp, and that a confirmed timeline has already done without, gives up its veto.
func TestWentOnWithout(t *testing.T) {
	h := History{Current: 3, State: Proposed, Past: []Ended{{ID: 1, Last: 100, Stamp: 90}, {ID: 2, Last: 200, Stamp: 190}}}
	for seen, want := range map[Position]bool{
		{Timeline: 1, Revision: 110, Stamp: 90}:  true,
		{Timeline: 1, Revision: 110, Stamp: 105}: false,
		{Timeline: 1, Revision: 110}:             false,
		{Timeline: 2, Revision: 210, Stamp: 190}: false,
		{Timeline: 9, Revision: 110, Stamp: 90}:  false,
	} {
		if h.WentOnWithout(seen) != want {
			t.Errorf("%+v: not %t", seen, want)
		}
	}
}

// Votes are named as their voters are. One with a c after that comes from a copy of a folder, and one with an x is excused.
func TestCopiesOfFoldersCountOnlyIfEveryDomainAgrees(t *testing.T) {
	for _, c := range []struct {
		voters, votes     string
		cause             Cause
		confirmed, copied bool
	}{
		{"a1 b1 c1", "a1 b1", Restart, true, false},
		{"a1 b1 c1", "a1 b1c", Restart, false, false},
		{"a1 b1 c1", "a1c b1c", Recovery, false, false},
		{"a1 b1 c1", "a1 b1c", AcceptedLoss, true, false},
		{"a1 b1 c1", "a1 b1c c1c", Restart, true, true},
		{"a1 b1 c1", "a1 b1c c1x", Restart, true, false},
		{"a1 b1 c0", "a1 b1c", Restart, true, false},
		{"a1 b1 b2 c1", "a1 b1c b2", Restart, true, false},
		{"a1 b1 c1 d1 e1", "a1 b1 c1c d1c", Restart, false, false},
		{"a1 b1 c1 d1 e1", "a1 b1 c1 d1c", Restart, true, false},
		{"a1 b1 c1 d1", "a1 b1 c1c d1c", Restart, true, true},
		{"a1 a2 b1 b2 c1", "a1c a2 b1c b2 c1", Restart, true, true},
		{"a1 b1 c1", "a1c b1c c1c", Restart, true, true},
		{"a1 b1 c1", "a1c b1c c1x", Restart, true, true},
		{"a1 b1 c1", "a1c b1c c1c", Recovery, true, false}, // A person has decided.
	} {
		var votes []Vote
		for name := range strings.FieldsSeq(c.votes) {
			votes = append(votes, Vote{Node: name[:2], Timeline: 3, Copied: name[2:] == "c", Excused: name[2:] == "x"})
		}
		votes = append(votes, Vote{Timeline: 3, Remark: MasterCopied}, Vote{Timeline: 3, Remark: CopyMeant})
		h, _ := restarted(founded(), 2, 101).Propose(3, c.cause, 0).StoredAt(201).Tally(voters(c.voters), votes, time.Minute)
		if (h.State == Confirmed) != c.confirmed {
			t.Errorf("%v: it is %s", c, h.State)
		}
		if h = restarted(h, 4, 301); c.confirmed && (h.Continues(1, 50) == c.copied || h.Continues(2, 150) == c.copied || !h.Continues(3, 250)) {
			t.Errorf("%v: the past is %v", c, h.Past)
		}
	}
}

// B172. A vote is of a node that ran on, unless it has restarted (r), is on a copy (c), or is empty (e).
func TestAVoteSettlesLostRevisionsOnlyIfNoStampCanBeAmongThem(t *testing.T) {
	for _, c := range []struct {
		voters, votes string
		settled       bool
	}{
		{"a1 b1 c1", "a1 b1 c1", true},
		{"a1 b1 c1", "a1 b1", true},
		{"a1 b1 c1", "a1 b1 c1c", true},
		{"a1 b1 c1", "a1 b1r c1r", false},
		{"a1 b1 b2 c1", "a1 b1 b2", true},
		{"a1 b1 b2 c1", "a1 b1", false},
		{"a1 b1 c1 d1", "a1 b1 c1r d1r", false},
		{"a1 b1 c1 d1 e1", "a1 b1 c1 d1r e1r", true},
		{"a1 b1 c1 d1 e1", "a1 b1 c1 d1r e1e", false},
		{"a1 b1 c1 d1 e1", "a1 b1 c1 d1r", false},
	} {
		var votes []Vote
		for name := range strings.FieldsSeq(c.votes) {
			votes = append(votes, Vote{Node: name[:2], Timeline: 2, RanOn: name[2:] == "", Copied: name[2:] == "c", Empty: name[2:] == "e"})
		}
		h, _ := founded().Propose(2, Restart, 0).StoredAt(101).Tally(voters(c.voters), votes, time.Minute)
		if h.State != Confirmed || h.Continues(1, 105) != c.settled || h.Holds(Position{Timeline: 1, Revision: 105}, 200, 0) {
			t.Errorf("%v: the history is %+v", c, h)
		}
	}
}

// B44. The third domain is silent, and may know better than a node that could have forgotten, or was down.
func TestADoubtfulConsentCountsOnlyIfEveryDomainAgrees(t *testing.T) {
	for name, c := range map[string]struct {
		vote     Vote
		lapsed   []string
		doubtful bool
	}{
		"its confirmed folder":     {Vote{Disk: "own"}, nil, false},
		"another folder":           {Vote{Disk: "other"}, nil, true},
		"an unconfirmed folder":    {Vote{Disk: "own"}, nil, true},
		"an earlier version's":     {Vote{Disk: "own", Unmarked: true}, nil, true},
		"its domain was down":      {Vote{Disk: "own"}, []string{"b"}, true},
		"it only lacked a lease":   {Vote{Disk: "own", InTouch: true}, []string{"b"}, false},
		"the silent one was down":  {Vote{Disk: "own"}, []string{"c"}, false},
		"a person has given it up": {Vote{Excused: true}, []string{"b"}, false},
	} {
		h := restarted(founded(), 2, 101).Propose(3, Restart, 0).StoredAt(201)
		h.Lapsed, c.vote.Node, c.vote.Timeline = c.lapsed, "b1", 3
		all := voters("a1 b1 c1")
		all[1].Disk, all[1].Unconfirmed = "own", name == "an unconfirmed folder"
		votes := []Vote{{Node: "a1", Timeline: 3}, c.vote}
		if next, missing := h.Tally(all, votes, time.Minute); (next.State != Confirmed) != c.doubtful || c.doubtful && missing[0] != "c1" {
			t.Errorf("%s: the timeline is %s, and waits for %v", name, next.State, missing)
		}
		if next, _ := h.Tally(all, append(votes, Vote{Node: "c1", Timeline: 3}), 0); next.State != Confirmed || next.Lapsed != nil {
			t.Errorf("%s: with every domain's consent the history is %+v", name, next)
		}
	}
}

// B33. Every storage node is on a copy of its folder.
func TestOnlyACopyOfTheMastersTooWaitsForAPerson(t *testing.T) {
	for _, c := range []struct {
		remarks           []Remark
		waited            time.Duration
		confirmed, copied bool
	}{
		{nil, 0, false, false}, // A master may yet remark.
		{nil, minorityWait, true, false},
		{[]Remark{MasterCopied}, time.Hour, false, false},
		{[]Remark{MasterCopied, CopyMeant}, 0, true, true},
	} {
		votes := []Vote{{Node: "a1", Timeline: 3, Copied: true}, {Node: "b1", Timeline: 3, Copied: true}, {Node: "c1", Timeline: 3, Copied: true}}
		for _, remark := range c.remarks {
			votes = append(votes, Vote{Timeline: 3, Remark: remark})
		}
		h, _ := restarted(founded(), 2, 101).Propose(3, Restart, 0).StoredAt(201).Tally(voters("a1 b1 c1"), votes, c.waited)
		if (h.State == Confirmed) != c.confirmed || h.CopiedSince(2) != c.copied {
			t.Errorf("%v: the history is %+v", c, h)
		}
	}
}
