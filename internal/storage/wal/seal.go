package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

const (
	// fenceTimeout is waited out only when the two that answer are not enough.
	fenceTimeout = 3 * time.Second
	// mendTimeout lets a node fetch and sync a whole segment.
	mendTimeout = time.Minute
	// hastyTimeout ends an attempt that was made without the third node's answer,
	// since one of the first two may have a disk that hangs.
	hastyTimeout = time.Second
	// A second node is asked to find the end if the first takes this long.
	mendHedge = 500 * time.Millisecond
	// absentAfter is how long a node must have been down or silent for a seal to go on without
	// its disk. With a lease before it and a replay after, that is within a minute.
	absentAfter = 20 * time.Second
	// unreadableAfter is how long an attempt with all three disks runs alone. From then on
	// the nodes are asked every askUnreadableEvery whether their disks are what holds it up.
	unreadableAfter    = 10 * time.Second
	askUnreadableEvery = time.Second
)

// Seal fences a dead incarnation and records where each of its logs ends. Every
// record that was or ever will be acknowledged is then within those ends, on two
// nodes. Any number of callers may seal at once. After an error, try again.
//
// A record is acknowledged by two of a segment's three nodes, so any two nodes
// include one that had it. But only a node that has run without a break since the
// segment began is a witness: it remembers how much it acknowledged, whatever has
// become of its disk. Two fenced witnesses stop the writer, and the larger of their
// numbers bounds all that was acknowledged. If every record within that bound can be
// read, that is the end.
//
// Otherwise all three nodes are fenced, and the end is where none of their disks
// has the next record. That is right as long as at most one of them has lost data.
// Where there are signs that two have, Seal refuses to guess.
//
// A node that stays away counts as the one that has lost its data. The other two are
// then believed only if neither disk shows any sign of a loss: of having gone back, of lacking
// bytes that it had synced of any open segment, or of damage to the record after the end. Its high-water mark tells of all that it
// has acknowledged. A loss without any sign takes the mark too. That would be a second
// fault, so the third's copy is kept until it has been looked at. The nodes that may have notes of such a write must be heard too: see hearWitnesses.
// A node whose disk cannot read its copy counts as one that stays away, once an attempt
// with that disk has failed or has run for unreadableAfter. So does one that the other two cannot reach.
//
// If the writer left a node out, neither of the others may stay away or be on an unconfirmed folder,
// unless the last has not restarted, or saw the writer's stream end.
func Seal(ctx context.Context, reg *registry.Registry, fc *files.Client, incarnation ids.Incarnation) error {
	return seal(ctx, reg, sealer{files: fc}, incarnation)
}

// SealAtALoss is Seal for a person who says that the nodes declared lost will never
// return. Each log ends where the other nodes' disks do, whatever was acknowledged.
// It calls beforeClosing for each log whose end it has found and not yet recorded.
func SealAtALoss(
	ctx context.Context, reg *registry.Registry, fc *files.Client, incarnation ids.Incarnation, beforeClosing func(context.Context, ids.Log) error,
) error {
	return seal(ctx, reg, sealer{files: fc, atALoss: true, beforeClosing: beforeClosing}, incarnation)
}

// SealIfUnused is Seal, except that a log whose end is in doubt ends where the disks do if
// no tablet needs it. It calls unused only once the log's writer is fenced, so a tablet that
// the writer does not own by then can have no acknowledged record in the log.
func SealIfUnused(
	ctx context.Context, reg *registry.Registry, fc *files.Client, incarnation ids.Incarnation, unused func(context.Context, ids.Log) bool,
) error {
	return seal(ctx, reg, sealer{files: fc, unused: unused}, incarnation)
}

func seal(ctx context.Context, reg *registry.Registry, s sealer, incarnation ids.Incarnation) error {
	// From here on no roll can land, and no node that starts will admit the writer.
	if err := requireDead(ctx, reg, incarnation); err != nil {
		return err
	}
	var groups errgroup.Group
	var failures [ids.TabletGroups]error
	for group := range ids.TabletGroup(ids.TabletGroups) {
		groups.Go(func() error {
			failures[group] = sealLog(ctx, reg, s, ids.Log{Writer: incarnation, Group: group})
			return failures[group]
		})
	}
	err := groups.Wait()
	if data := failures[ids.DataGroup]; errs.Is(err, errs.Corrupt) && data != nil && !errs.Is(data, errs.Corrupt) {
		return fmt.Errorf("%w; %w: %w", err, errUnfenced, data)
	}
	return err
}

var errUnfenced = errors.New("and its data log may not be fenced")

// OnlyInDoubt reports whether an error of Seal says that the end of a log is in doubt, and that no more data can be acknowledged.
func OnlyInDoubt(err error) bool { return errs.Is(err, errs.Corrupt) && !errors.Is(err, errUnfenced) }

func requireDead(ctx context.Context, reg *registry.Registry, incarnation ids.Incarnation) error {
	fate, err := reg.Fate(ctx, incarnation)
	if err == nil && fate == registry.Alive {
		err = registry.StillAlive(incarnation)
	}
	return err
}

func sealLog(ctx context.Context, reg *registry.Registry, s sealer, log ids.Log) error {
	segments, err := Segments(ctx, reg, log)
	if err != nil || len(segments) == 0 || segments[len(segments)-1].Closed {
		return err
	}
	seg := segments[len(segments)-1]
	s.registry, s.segment, s.name = reg, seg, storefmt.Segment(seg.File, seg.Group)
	if volume, known := s.files.View().Volume(seg.File.Volume); known && volume.AllUnconfirmed() && !s.atALoss {
		// The end could be a record that no confirmed folder has.
		return errs.New(errs.Unreachable, "sealing segment %v: all its storage nodes run on unconfirmed folders, which tern status names", s.name)
	}
	end, err := s.seal(ctx)
	// Only an attempt that has fenced the writer can fail with errs.Corrupt.
	if errs.Is(err, errs.Corrupt) && s.unused != nil && s.unused(ctx, log) {
		s.atALoss = true
		end, err = s.seal(ctx)
		end.unheard = nil
	}
	if err == nil && s.beforeClosing != nil {
		err = s.beforeClosing(ctx, log)
	}
	if err != nil {
		return fmt.Errorf("sealing segment %v: %w", s.name, err)
	}
	seg.Closed, seg.Last, seg.Bytes = true, end.Last, end.Bytes
	if s.atALoss {
		return reg.CloseLogAtALoss(ctx, seg, end.unheard...)
	}
	return reg.CloseWholeLog(ctx, seg, end.unheard...)
}

// sealer finds the end of one open segment.
type sealer struct {
	registry *registry.Registry
	files    *files.Client
	atALoss  bool
	unused   func(context.Context, ids.Log) bool // Nil, or as in SealIfUnused.
	segment  Segment
	name     storefmt.Name

	beforeClosing func(context.Context, ids.Log) error // Nil, or as in SealAtALoss.
}

// ending is where a segment ends.
type ending struct {
	storefmt.End
	unheard []registry.Holder // Those whose disks had no say in it, and may have more.
}

// replicaReport is what a holder of the segment said when it was fenced. A verdict
// rests on this alone, and never on how the node is by then: one that was excused
// for being absent must still count as a loss, though it has just come back.
type replicaReport struct {
	node         *files.Node
	holder       registry.Holder // Zero for a node that has joined the volume since.
	err          error           // Unless nil, the node may not be fenced.
	unused       bool            // The writer went on without it, which the registry bears witness to.
	cramped      bool            // It is unused and short of room, so it gets a copy only if no other node will do.
	witness      bool
	acknowledged int64 // Zero unless it is a witness.
	marked       int64 // As in storerpc.FenceReply.
	final        bool  // The same.
	wentBack     bool  // Its disk has been found empty or old since the segment began.
	returned     bool  // It went back to a sound disk that it had had before the segment began.
	unreadable   bool  // As in storerpc.FenceReply.
	missing      bool  // As in storerpc.FenceReply.
	absent       bool  // It did not answer, and is no longer to be waited for.
}

// mayHaveMore reports whether the holder's copy, as it was, has no say in the end.
func (t replicaReport) mayHaveMore() bool { return t.wentBack || t.absent }

// preference is highest for the node whose copy is to be mended first.
func (t replicaReport) preference() int64 {
	if t.cramped {
		return -1
	}
	return t.acknowledged
}

var (
	errSilent     = errors.New("no answer yet")
	errUnreadable = errors.New("its disk cannot read the segment")
	errReadable   = errors.New("its disk can read the segment")
)

func (s *sealer) seal(ctx context.Context) (ending, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes, err := s.files.Keepers(ctx, s.segment)
	if err != nil {
		return ending{}, err
	}
	answers := make(chan replicaReport, len(nodes))
	// A node that was left out is a witness even if it stays silent. So is one that
	// has joined the volume since, which may serve for the second copy.
	heard := make([]replicaReport, len(nodes))
	holders := make([]registry.Holder, len(nodes))
	copy(holders, s.segment.Holders[:])
	for i, holder := range holders {
		heard[i] = replicaReport{node: nodes[i], holder: holder, err: errSilent, unused: holder.Run == 0, witness: holder.Run == 0}
		heard[i].cramped = heard[i].unused && nodes[i].Condition().MaxWrite > 0
		go func(t replicaReport) { answers <- s.fence(ctx, t) }(heard[i])
	}
	for silent := len(nodes) - 1; silent >= 0; silent-- {
		t := <-answers
		heard[slices.Index(nodes, t.node)] = t
		if silent == 0 || len(answers) > 0 || count(heard, func(t replicaReport) bool { return t.err == nil && !t.cramped }) < registry.Quorum {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, hastyTimeout)
		end, err := s.conclude(attempt, heard)
		cancel()
		if err == nil {
			return end, nil
		}
	}
	if ctx.Err() == nil {
		files.NoteAnswers(nodes, func(n *files.Node) bool { return heard[slices.Index(nodes, n)].err == nil })
	}
	end, err := s.concludeDespiteBadDisk(ctx, heard)
	if err == nil {
		return end, nil
	}
	for _, t := range heard {
		if t.err != nil && !t.unused {
			err = awaited{t.node.Name, fmt.Errorf("%w; bring back storage node %q (%w)", err, t.node.Name, t.err)}
		} else if t.wentBack {
			err = awaited{t.node.Name, err}
		}
	}
	if errs.Is(err, errs.Corrupt) {
		err = fmt.Errorf("%w; if no better copy will return, tern accept-loss ends the log here", err)
	}
	return end, err
}

// concludeDespiteBadDisk is conclude with all that was heard. If that fails or takes long, it
// also tries without each node that is to blame. The first end found counts.
func (s *sealer) concludeDespiteBadDisk(ctx context.Context, heard []replicaReport) (ending, error) {
	ctx, cancel := context.WithTimeout(ctx, mendTimeout+unreadableAfter)
	defer cancel()
	type outcome struct {
		end ending
		err error
	}
	var withAll error
	failed := make(chan struct{}) // Closed if the attempt with all does.
	outcomes := make(chan outcome, 1+len(heard))
	go func() {
		end, err := s.conclude(ctx, heard)
		withAll = err
		outcomes <- outcome{end, err}
		if err != nil {
			close(failed)
		}
	}()
	for i := range heard {
		go func() {
			end, err := s.concludeWithout(ctx, heard, i, failed)
			outcomes <- outcome{end, err}
		}()
	}
	for range cap(outcomes) {
		if o := <-outcomes; o.err == nil {
			return o.end, nil
		}
	}
	return ending{}, withAll
}

// concludeWithout waits until a node that was fenced calls its copy unreadable, or has become
// absent or cut off, and then goes on without it. It asks one last time when the attempt with all has failed.
func (s *sealer) concludeWithout(ctx context.Context, heard []replicaReport, i int, failed <-chan struct{}) (ending, error) {
	t := heard[i]
	if t.err != nil {
		return ending{}, t.err
	}
	for wait, last := unreadableAfter, false; !last; wait = askUnreadableEvery {
		select {
		case <-time.After(wait):
		case <-failed:
			last = true
		case <-ctx.Done():
			return ending{}, ctx.Err()
		}
		again := s.fence(ctx, t)
		if again.unreadable || again.absent || again.err != nil && t.unused || s.cutOff(ctx, heard, t) {
			without := slices.Clone(heard)
			without[i].err = errUnreadable
			without[i].absent = !t.unused
			return s.conclude(ctx, without)
		}
	}
	return ending{}, errReadable
}

// cutOff reports whether two of the other nodes that were fenced have for long been unable to reach one, and none of them can.
func (s *sealer) cutOff(ctx context.Context, heard []replicaReport, t replicaReport) bool {
	var peers []*files.Node
	for _, other := range heard {
		if other.err == nil && other.node != t.node {
			peers = append(peers, other.node)
		}
	}
	missed := t.node.AskPeers(ctx, peers)
	since, _ := t.node.CutOff()
	return missed && since >= unreadableAfter
}

func (s *sealer) fence(ctx context.Context, t replicaReport) replicaReport {
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	reply, err := storerpc.Fence.Call(ctx, s.files.Pool(), t.node.Addr, &storerpc.FenceRequest{To: t.node.To, Name: s.name})
	if err == nil { // An outside etcd may have been restored, with no vote.
		err = s.files.CheckStamp(ctx, reply.Seen)
	}
	if t.err = err; err == nil && !t.unused {
		t.wentBack = t.node.Disk != t.holder.Disk || reply.IntactSince > t.holder.Run
		t.returned = t.wentBack && reply.IntactSince < t.holder.Run
		t.marked, t.final = reply.Marked, reply.Final
		if t.witness = reply.Run == t.holder.Run; t.witness {
			t.acknowledged = reply.Acknowledged
		}
	}
	t.unreadable, t.missing = err == nil && reply.Unreadable, err == nil && reply.Missing
	t.absent = err != nil && !t.unused && (t.node.Lost() || t.node.OutOfReach() >= absentAfter)
	return t
}

// conclude finds the end and brings it to two copies, if what has been heard is enough.
func (s *sealer) conclude(ctx context.Context, heard []replicaReport) (ending, error) {
	holders := heard[:registry.Copies]
	limit, allHeard := weigh(holders)
	fenced := slices.DeleteFunc(slices.Clone(heard), func(t replicaReport) bool { return t.err != nil })
	slices.SortStableFunc(fenced, func(a, b replicaReport) int { return cmp.Compare(b.preference(), a.preference()) })
	mayWrite := count(holders, func(t replicaReport) bool { return t.err != nil && !t.unused })
	if s.atALoss {
		if len(fenced) < registry.Quorum || slices.ContainsFunc(holders, func(t replicaReport) bool { return t.err != nil && !t.unused && !t.node.Lost() }) {
			return ending{}, errs.New(errs.Precondition, "each of its nodes must be running or forgotten, and its volume must have two that run")
		}
		limit = storefmt.NoLimit
	} else if len(fenced) < registry.Quorum || mayWrite >= registry.Quorum || limit == storefmt.NoLimit && !allHeard {
		return ending{}, errs.New(errs.Unreachable, "too few of its nodes answer, or those that do have restarted")
	} else if limit == storefmt.NoLimit && count(fenced, func(t replicaReport) bool { return !t.missing }) == 0 {
		// Two nodes synced the file's name before it was registered, so two have lost it.
		return ending{}, errs.New(errs.Corrupt, "no node within reach has its file (if that was moved away, put it back and restart the node)%s", doubts(holders))
	}
	var known registry.Progress
	var witnessAway error
	if limit == storefmt.NoLimit && !s.atALoss {
		witnessAway = s.hearWitnesses(ctx, holders)
		var err error
		if known, err = s.findCuts(ctx, holders); err != nil {
			return ending{}, err
		}
	}
	accept := func(end storefmt.End) error {
		if end.Next > limit || s.atALoss {
			return nil
		}
		losses, harms := countLosses(holders, fenced, known, end)
		if s.onlyUnconfirmedWentBack(holders) {
			losses--
		}
		if allHeard && losses < registry.Quorum {
			return cmp.Or(s.stillSound(ctx, holders), witnessAway, s.awaitOwnDisk(holders))
		}
		return errs.New(errs.Corrupt, "record %d may have been acknowledged, but no copy within reach has it intact%s%s", end.Last+1, doubts(holders), harms)
	}
	found, first, err := s.mendAny(ctx, fenced, fenced, limit, accept)
	if s.atALoss && errs.Is(err, errs.Corrupt) { // A node refuses to stop at damage in the middle of a log, unless it is told how far to go.
		if found, err = s.readCopies(ctx, fenced); err == nil {
			found, first, err = s.mendAny(ctx, fenced, fenced, found.Bytes, accept)
		}
	}
	if err != nil {
		return ending{}, errors.Join(err, s.keepReport(ctx, holders))
	}
	end := ending{End: found}
	for _, t := range holders {
		if end.Next <= limit && !t.unused && (t.err != nil || t.wentBack) {
			end.unheard = append(end.unheard, t.holder)
		}
	}
	sources := append([]replicaReport{fenced[first]}, slices.Concat(fenced[:first], fenced[first+1:])...)
	return end, s.copyEnd(ctx, sources, found)
}

// copyEnd makes the second copy of an end, which the first of the sources has. An end can lie beyond
// all that was acknowledged, so it must get to a confirmed folder as a write does: see files.Weight.
func (s *sealer) copyEnd(ctx context.Context, sources []replicaReport, end storefmt.End) error {
	targets := sources[1:]
	if !s.atALoss && sources[0].node.Unconfirmed() {
		targets = slices.DeleteFunc(slices.Clone(targets), func(t replicaReport) bool { return t.node.Unconfirmed() })
	}
	if len(targets) == 0 {
		return errs.New(errs.Unreachable, "its nodes that answer are all on unconfirmed folders, which tern status names")
	}
	_, _, err := s.mendAny(ctx, targets, sources, end.Bytes, func(second storefmt.End) error {
		if second.Bytes == end.Bytes {
			return nil
		}
		return errs.New(errs.Corrupt, "a second copy has only %d of %d bytes", second.Bytes, end.Bytes)
	})
	return err
}

// readCopies returns where the copies of some nodes stop, and changes none of them.
func (s *sealer) readCopies(ctx context.Context, sources []replicaReport) (storefmt.End, error) {
	var copies []io.ReaderAt
	for _, t := range sources {
		copies = append(copies, storerpc.Reader(ctx, s.files.Pool(), t.node.Node, s.name))
	}
	merge := storefmt.NewMerge(s.name.Log(), s.segment.First, storefmt.NoLimit, copies...)
	end, err := merge.Run(func(storefmt.Record, storefmt.End, int) error { return nil })
	end.Damaged = merge.DamagedTails()
	return end, err
}

// countLosses counts the holders that may have had the record after an end, which was found from some sources.
// It also says what is wrong with their copies. One that was cut short is known to have lost only what the others
// had, so it counts only while some other disk is missing. One that the writer left out counts while another is absent, which alone
// could show that the last has undone its syncs; unless that one's mark is final. It does not count beside a disk that is
// known to have lost data: nothing could end that doubt, which takes two bad disks.
func countLosses(holders, sources []replicaReport, known registry.Progress, end storefmt.End) (losses int, harms string) {
	alone := count(holders, func(t replicaReport) bool { return t.absent }) > 0 &&
		count(holders, func(t replicaReport) bool { return t.final && t.marked < end.Next }) == 0
	for i, t := range holders {
		source := slices.IndexFunc(sources, func(s replicaReport) bool { return s.node == t.node })
		switch {
		case t.mayHaveMore():
		case t.unused && alone:
			harms += fmt.Sprintf(", and %q was down when it was written", t.node.Name)
		case max(t.acknowledged, t.marked, known.Synced[i]) >= end.Next, known.CutShort[i] && count(holders, replicaReport.mayHaveMore) > 0:
			harms += fmt.Sprintf(", and %q has lost bytes that it had synced", t.node.Name)
		case !t.witness && source >= 0 && end.Damaged&(1<<source) != 0:
			harms += fmt.Sprintf(", and it is damaged on %q", t.node.Name)
		default:
			continue
		}
		losses++
	}
	return losses, harms
}

// onlyUnconfirmedWentBack reports whether two holders have gone back from folders that were unconfirmed to their earlier ones. They count as one loss,
// since nothing was acknowledged without the third.
func (s *sealer) onlyUnconfirmedWentBack(holders []replicaReport) bool {
	left := 0
	for i, t := range holders {
		if t.returned && s.segment.Unconfirmed[i] {
			left++
		}
	}
	return left == registry.Quorum
}

// stillSound is for an end that rests on what the disks lack. They were read after
// their nodes had vouched for them, and one may have gone back in between.
func (s *sealer) stillSound(ctx context.Context, holders []replicaReport) error {
	for _, t := range holders {
		if t.err != nil || t.unused || t.wentBack {
			continue
		}
		if again := s.fence(ctx, t); again.err != nil || again.wentBack {
			return errs.New(errs.Unreachable, "storage node %q has stopped, or its disk has gone back, since it was fenced", t.node.Name)
		}
	}
	return nil
}

// weigh returns a bound on the bytes that two nodes have acknowledged, if there is
// one, and whether every node that may have any of them has been fenced or is absent.
func weigh(heard []replicaReport) (limit int64, allHeard bool) {
	allHeard = true
	var most []int64
	for _, t := range heard {
		allHeard = allHeard && (t.err == nil || t.unused || t.absent)
		if t.witness {
			most = append(most, t.acknowledged)
		} else {
			most = append(most, storefmt.NoLimit)
		}
	}
	slices.Sort(most)
	return most[len(most)-registry.Quorum], allHeard
}

func count(heard []replicaReport, matches func(replicaReport) bool) (n int) {
	for _, t := range heard {
		if matches(t) {
			n++
		}
	}
	return n
}

func doubts(heard []replicaReport) (text string) {
	for _, t := range heard {
		if t.wentBack {
			text += fmt.Sprintf(", and the disk of %q came back empty or old (start it on its own disk, if that still exists)", t.node.Name)
		}
	}
	return text
}

// mendAny has one of the targets merge its copy with the sources, and tells which.
// It turns to the next if one fails, is slow, or finds an end that accept rejects.
func (s *sealer) mendAny(
	ctx context.Context, targets, sources []replicaReport, limit int64, accept func(storefmt.End) error,
) (storefmt.End, int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		end    *storefmt.End
		target int
		err    error
	}
	outcomes, asked := make(chan outcome, len(targets)), 0
	var failures []error
	for len(failures) < len(targets) {
		if target := asked; target < len(targets) {
			asked++
			go func() {
				end, err := s.mend(ctx, targets[target].node, sources, limit)
				outcomes <- outcome{end, target, err}
			}()
		}
		select {
		case <-time.After(mendHedge):
		case o := <-outcomes:
			if o.err == nil {
				o.err = accept(*o.end)
			}
			if o.err == nil {
				return *o.end, o.target, nil
			}
			failures = append(failures, fmt.Errorf("on %q: %w", targets[o.target].node.Name, o.err))
		}
	}
	return storefmt.End{}, 0, errors.Join(failures...)
}

// mend returns an end whose bits for damage go by the order of the sources.
func (s *sealer) mend(ctx context.Context, target *files.Node, sources []replicaReport, limit int64) (*storefmt.End, error) {
	request := &storerpc.CopyRequest{To: target.To, Name: s.name, First: s.segment.First, Limit: limit, Priority: storerpc.SystemPriority}
	copies := make([]int, len(sources)) // The target's own comes first.
	for i, t := range sources {
		if t.node != target {
			request.Sources = append(request.Sources, t.node.Node)
			copies[i] = len(request.Sources)
		}
	}
	end, err := storerpc.Mend.Call(ctx, s.files.Pool(), target.Addr, request)
	if err != nil {
		return nil, err
	}
	var damaged uint8
	for i, at := range copies {
		damaged |= end.Damaged >> at & 1 << i
	}
	end.Damaged = damaged
	return end, nil
}
