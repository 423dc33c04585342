package snapshot

// This file brings an old folder's records up to date, from the copies that storage nodes have saved. It runs
// during the vote on a timeline with an accepted loss, so no node acts on records that are half restored.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
)

const (
	// maxRestored bounds that list.
	maxRestored = 1024
	// txnBytes is well under etcd's limit on a request.
	txnBytes = 512 << 10
)

// attempt says what a recovery with an accepted loss went on from.
type attempt struct {
	Generation  uint64
	FolderAlone bool `json:",omitzero"` // It had no saved copy, or one that came from such an attempt.
	// Covers has the nodes that offered nothing which it lacks. They may save the last revisions from memory afterwards, but none that was acknowledged.
	Covers []string `json:",omitempty"`
}

// attempt reports whether the records come from a recovery that no person has confirmed.
func (s savedRecords) attempt() (_ attempt, unconfirmed bool) {
	a, err := keyspace.Decode[attempt](kv.Entry{Value: []byte(s.Values[keyspace.AttemptKey])})
	return a, err == nil
}

// offerName is the name under which a node offers its latest copy, which has the number 0, or one of an earlier generation.
func offerName(node string, number int) string {
	if number == 0 {
		return node
	}
	return fmt.Sprint(node, " ", number)
}

// Offer puts one of a storage node's snapshots, numbered from 0, where the master finds it. The node votes afterwards.
func Offer(ctx context.Context, store kv.Store, on registry.Identity, node string, number int, saved []byte) error {
	var ops []kv.Op
	for piece := range slices.Chunk(saved, txnBytes) {
		ops = append(ops, kv.Op{Key: keyspace.Numbered(keyspace.OffersPrefix+offerName(node, number)+"/", uint64(len(ops))), Value: piece})
	}
	return ApplyDuringVote(ctx, store, on, ops)
}

// ApplyDuringVote makes changes in order, in as many transactions as they need.
func ApplyDuringVote(ctx context.Context, store kv.Store, on registry.Identity, ops []kv.Op) error {
	for len(ops) > 0 {
		n, size := 1, len(ops[0].Value)
		for n < min(len(ops), kv.MaxOps) && size+len(ops[n].Value) <= txnBytes {
			size += len(ops[n].Value)
			n++
		}
		revision, err := store.Txn(kv.Unchecked(ctx), []kv.Unchanged{on.Unchanged}, ops[:n]...)
		if err != nil {
			return err
		}
		if revision == 0 {
			return errs.New(errs.Busy, "the vote on the masters' records has ended")
		}
		ops = ops[n:]
	}
	return nil
}

// offered returns the copies that the voters have offered. It leaves out those that are damaged.
func offered(ctx context.Context, store kv.Store, votes []timeline.Vote) (copies []savedRecords, _ error) {
	for _, vote := range votes {
		for i := 0; vote.Offers && i <= vote.Earlier; i++ {
			pieces, _, err := store.List(kv.Unchecked(ctx), keyspace.OffersPrefix+offerName(vote.Node, i)+"/")
			if err != nil {
				return nil, err
			}
			var encoded []byte
			for _, piece := range pieces {
				encoded = append(encoded, piece.Value...)
			}
			if saved, err := decodeSaved(encoded); err == nil && len(saved.Values) > 0 {
				copies = append(copies, saved)
			}
		}
	}
	return copies, nil
}

// OfferedStores returns the storage nodes' records in all copies that the voters have offered.
func OfferedStores(ctx context.Context, store kv.Store, votes []timeline.Vote) (stores []registry.Store, _ error) {
	copies, err := offered(ctx, store, votes)
	for _, saved := range copies {
		stores = append(stores, valuesUnder[registry.Store](saved.Values, keyspace.StoresPrefix)...)
	}
	return stores, err
}

// timelines lists the confirmed timelines that the records come from, each with the last revision that they have of it.
// The last is the one that they are in.
func (s savedRecords) timelines() []timeline.Ended {
	restored, _ := keyspace.Decode[[]timeline.Ended](kv.Entry{Value: []byte(s.Values[keyspace.RestoredKey])}) // Usually there are none.
	list := slices.Concat(restored, s.History.Past)
	if s.History.State == timeline.Confirmed {
		list = append(list, timeline.Ended{ID: s.History.Current, Generation: s.At.Generation, Last: int64(s.At.Revision)})
	}
	return list
}

// continues reports whether the records have all that a folder has, which ends in a timeline at a revision.
func (s savedRecords) continues(folder timeline.Ended) bool {
	same := slices.DeleteFunc(s.timelines(), func(e timeline.Ended) bool { return e.ID != folder.ID })
	if len(same) == 0 { // The folder may be older than the oldest that is listed.
		return folder.ID == 0 || s.History.Dropped != 0 && folder.Last <= s.History.Dropped
	}
	return slices.ContainsFunc(same, func(e timeline.Ended) bool { return folder.Last <= e.Last })
}

// wentOnWithout reports whether nothing that a folder has beyond the records was acknowledged, as when its master died with a change
// that no other had. A vote that gave up no stamp has then ended the folder's timeline, and no voter has seen more of that one.
func (s savedRecords) wentOnWithout(folder timeline.Ended, votes []timeline.Vote) bool {
	return slices.ContainsFunc(s.judgedTimelines(), func(e timeline.Ended) bool {
		return e.ID == folder.ID && e.Whole && !stampBeyond(e, votes)
	})
}

// judgedTimelines is timelines, in which those that a vote has ended since the last accepted loss are Whole too.
func (s savedRecords) judgedTimelines() []timeline.Ended {
	list := s.timelines()
	for i := range len(list) - 1 {
		list[i].Whole = list[i].Whole || slices.Contains(s.History.Past, list[i]) && list[i].Generation >= s.History.Overruled.Generation
	}
	return list
}

func stampBeyond(e timeline.Ended, votes []timeline.Vote) bool {
	return slices.ContainsFunc(votes, func(v timeline.Vote) bool { return v.Seen.Timeline == e.ID && v.Seen.Stamp > e.Last })
}

// covers reports whether the records have all that another copy has.
func (s savedRecords) covers(other savedRecords) bool {
	list := other.timelines()
	return len(list) == 0 || s.continues(list[len(list)-1])
}

// coveredNodes returns the nodes that have offered copies, and only such as the records cover.
func (s savedRecords) coveredNodes(copies []savedRecords) (nodes []string) {
	for _, c := range copies {
		hasMore := func(other savedRecords) bool { return other.Node == c.Node && !s.covers(other) }
		if !slices.Contains(nodes, c.Node) && !slices.ContainsFunc(copies, hasMore) {
			nodes = append(nodes, c.Node)
		}
	}
	return nodes
}

// support counts the failure domains that were last in the records' timeline.
func (s savedRecords) support(voters []timeline.Voter, votes []timeline.Vote) int {
	list := s.timelines()
	domains := map[string]bool{}
	for _, vote := range votes {
		if vote.Node == "" || len(list) == 0 || vote.Seen.Timeline != list[len(list)-1].ID {
			continue
		}
		domain := vote.Node // The folder may be too old to know it.
		if i := slices.IndexFunc(voters, func(v timeline.Voter) bool { return v.Name == vote.Node }); i >= 0 {
			domain = voters[i].Domain
		}
		domains[domain] = true
	}
	return len(domains)
}

// overlooked reports whether the records come from an unconfirmed recovery that should have gone on from one of some other
// copies. If it had a copy, that takes two nodes' word: one may have followed a master that was replaced.
func (s savedRecords) overlooked(copies []savedRecords) bool {
	from, unconfirmed := s.attempt()
	if !unconfirmed {
		return false
	}
	nodes := map[string]bool{}
	for _, other := range copies {
		_, alsoUnconfirmed := other.attempt()
		inTime := from.Generation <= other.At.Generation && other.At.Generation < s.At.Generation
		if !alsoUnconfirmed && inTime && !s.covers(other) && !slices.Contains(from.Covers, other.Node) {
			nodes[other.Node] = true
		}
	}
	return len(nodes) > 1 || len(nodes) == 1 && from.FolderAlone
}

// chooseCopy returns the copy to go on from, if any continues the folder. So where histories differ, the person's choice of
// folder decides. Beyond the folder most failure domains do: a node may have followed a master that was replaced, or a copy of the cluster.
func chooseCopy(folder timeline.Ended, copies []savedRecords, voters []timeline.Voter, votes []timeline.Vote) (_ savedRecords, found bool) {
	fits := func(s savedRecords) bool { return s.continues(folder) }
	if !slices.ContainsFunc(copies, fits) {
		fits = func(s savedRecords) bool { return s.wentOnWithout(folder, votes) }
	}
	copies = slices.DeleteFunc(slices.Clone(copies), func(s savedRecords) bool { return !fits(s) })
	copies = slices.DeleteFunc(slices.Clone(copies), func(s savedRecords) bool { return s.overlooked(copies) })
	if len(copies) == 0 {
		return savedRecords{}, false
	}
	return slices.MaxFunc(copies, func(a, b savedRecords) int {
		return cmp.Or(
			cmp.Compare(a.support(voters, votes), b.support(voters, votes)),
			cmp.Compare(a.At.Generation, b.At.Generation),
			cmp.Compare(len(a.timelines()), len(b.timelines())),
			cmp.Compare(a.At.Revision, b.At.Revision),
		)
	}), true
}

func markIn(values map[string]string) registry.Mark {
	mark, _ := keyspace.Decode[registry.Mark](kv.Entry{Value: []byte(values[keyspace.MarkKey])}) // Zero if there is none.
	return mark
}

// difference returns the changes that turn some values into others.
func difference(from, to map[string]string) (ops []kv.Op) {
	for _, key := range slices.Sorted(maps.Keys(from)) {
		if _, kept := to[key]; !kept {
			ops = append(ops, kv.Op{Key: key})
		}
	}
	for _, key := range slices.Sorted(maps.Keys(to)) {
		if to[key] != from[key] {
			ops = append(ops, kv.Op{Key: key, Value: []byte(to[key])})
		}
	}
	return ops
}

// endOf returns a folder's last confirmed timeline, and its last significant change. etcd's own revision has risen with every start.
// The cluster's version does not count, since a start or a recovery raises it after that timeline has ended.
func endOf(on registry.Identity, entries []kv.Entry) (end timeline.Ended, _ error) {
	if len(on.Past) > 0 {
		end.ID = on.Past[len(on.Past)-1].ID
	}
	for _, e := range entries {
		if e.Key == keyspace.RestoringKey {
			return keyspace.Decode[timeline.Ended](e)
		}
		if keyspace.Significant(e.Key) && e.Key != keyspace.ClusterKey {
			end.Last = max(end.Last, int64(e.Revision))
		}
	}
	return end, nil
}

// Restore replaces the records by a copy that a voter has offered, if one continues them. It can be
// repeated. It returns the changes that must be made together with the confirmation of the timeline.
func Restore(ctx context.Context, store kv.Store, on registry.Identity, voters []timeline.Voter, votes []timeline.Vote) ([]kv.Op, error) {
	copies, err := offered(ctx, store, votes)
	if err != nil {
		return nil, err
	}
	entries, _, err := store.List(kv.Unchecked(ctx), keyspace.Root)
	if err != nil {
		return nil, err
	}
	end, err := endOf(on, entries)
	if err != nil {
		return nil, err
	}
	own := savedValues(entries)
	want := maps.Clone(own)
	chosen, found := chooseCopy(end, copies, voters, votes)
	from := attempt{Generation: on.Generation, FolderAlone: true}
	if found {
		earlier, _ := chosen.attempt()
		from = attempt{Generation: chosen.At.Generation, FolderAlone: earlier.FolderAlone, Covers: chosen.coveredNodes(copies)}
		list := chosen.judgedTimelines()
		if last := len(list) - 1; last >= 0 {
			elsewhere := func(v timeline.Vote) bool { // It may have gone on from a later revision.
				return v.Seen.Timeline != 0 && !slices.ContainsFunc(list, func(e timeline.Ended) bool { return e.ID == v.Seen.Timeline })
			}
			list[last].Whole = !stampBeyond(list[last], votes) && !slices.ContainsFunc(votes, elsewhere)
		}
		want = maps.Clone(chosen.Values)
		if value, saved := want[keyspace.ClusterKey]; saved {
			want[keyspace.ClusterKey] = registry.WithLatestVersion(value)
		}
		want[keyspace.RestoredKey] = string(keyspace.Put(keyspace.RestoredKey, list[max(len(list)-maxRestored, 0):]).Value)
	}
	latest, err := awaitHolders(on, want, chosen.At, votes)
	if err != nil {
		return nil, err
	}
	if !found && len(on.Past) == 0 {
		return nil, ErrNoCopy
	}
	report := chosen.report()
	lacksSome := slices.ContainsFunc(votes, func(v timeline.Vote) bool { return !on.Holds(v.Seen) })
	if on.Cause == timeline.AcceptedLoss && lacksSome && (!found || !latest) {
		doubtOffsets(want)
		if revokeTokens(want) {
			report += ". All tokens have been revoked, since these records may lack a revocation: make new ones, with --certs"
		}
	}
	for _, other := range copies { // The bucket has the last mark that was left, even if that was after a recovery which is now undone.
		if markIn(other.Values).Count > markIn(want).Count {
			want[keyspace.MarkKey] = other.Values[keyspace.MarkKey]
		}
	}
	if err := ApplyDuringVote(ctx, store, on, append([]kv.Op{keyspace.Put(keyspace.RestoringKey, end)}, difference(own, want)...)); err != nil {
		return nil, err
	}
	return []kv.Op{{Key: keyspace.RestoringKey}, keyspace.Put(keyspace.AttemptKey, from), keyspace.Put(keyspace.DeletesHeldKey, report)}, nil
}

// ErrNoCopy says why a master without records cannot be recovered yet.
var ErrNoCopy = errors.New("this master has no records of its own, and no storage node that has voted has a copy of them: " +
	"start all storage nodes, on their own disks and with this master in --etcd, and check the --cluster-id that 'tern recover-master' was given")

// awaitHolders fails until the storage nodes that some records know of have had their say. The folder alone may know too few.
// If a node has a stamp beyond at, that means all of them: the three that were to save a copy may have been replaced, or stood in for.
// It reports whether the latest tokens were on offer: those three have voted and at most one disk is gone,
// or two of them have and no such stamp may follow a change of tokens.
func awaitHolders(on registry.Identity, values map[string]string, at point, votes []timeline.Vote) (latest bool, _ error) {
	stores, volumes := valuesUnder[registry.Store](values, keyspace.StoresPrefix), valuesUnder[registry.Volume](values, keyspace.VolumesPrefix)
	voters := registry.VotersOf(stores, volumes)
	if len(voters) == 0 {
		return true, nil
	}
	next, missing := on.Tally(voters, votes, timeline.ObjectionWait)
	if next.State != timeline.Confirmed {
		return false, timeline.MissingVotesError(missing, nil)
	}
	saving, _ := keyspace.Decode[registry.Volume](kv.Entry{Value: []byte(values[keyspace.Numbered(keyspace.VolumesPrefix, SavingVolume)])})
	var informed int
	var silent, silentSavers []string
	for _, holder := range voters {
		i := slices.IndexFunc(votes, func(v timeline.Vote) bool { return v.Node == holder.Name })
		saves := slices.Contains(saving.Stores[:], holder.Name)
		switch {
		case i < 0 && !holder.Lost:
			if silent = append(silent, holder.Name); saves {
				silentSavers = append(silentSavers, holder.Name)
			}
		case i >= 0 && saves && !votes[i].Empty && !votes[i].Excused:
			informed++
		}
	}
	isBeyond := func(v timeline.Vote) bool {
		return !on.Holds(v.Seen) && cmp.Or(cmp.Compare(v.Seen.Generation, at.Generation), cmp.Compare(v.Seen.Stamp, int64(at.Revision))) > 0
	}
	beyond := slices.ContainsFunc(votes, isBeyond)
	if !beyond {
		silent = silentSavers
	}
	if (beyond || informed <= registry.Copies/2) && len(silent) > 0 {
		return false, fmt.Errorf("these storage nodes may have the latest copy of the masters' records, and have not voted: %s. "+
			"Start them on their own disks, or run 'tern forget-store' on those that are gone for good", strings.Join(silent, ", "))
	}
	tokensBeyond := slices.ContainsFunc(votes, func(v timeline.Vote) bool {
		return isBeyond(v) && (v.Seen.Generation != at.Generation || v.Seen.TokensBefore == 0 || v.Seen.TokensBefore-1 > int64(at.Revision))
	})
	// Nodes whose disks are gone may have stood in. But one alone never had the only copy of an acknowledged change.
	gone := slices.DeleteFunc(slices.Clone(votes), func(v timeline.Vote) bool { return !v.Empty && !v.Excused })
	return informed == registry.Copies && len(gone) < registry.Quorum || informed > registry.Copies/2 && !tokensBeyond, nil
}

// valuesUnder decodes the values under a prefix, in order of key. It leaves out any that is damaged.
func valuesUnder[T any](values map[string]string, prefix string) (found []T) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if !strings.HasPrefix(key, prefix) {
			continue
		}
		if v, err := keyspace.Decode[T](kv.Entry{Value: []byte(values[key])}); err == nil {
			found = append(found, v)
		}
	}
	return found
}

// doubtOffsets is [registry.Term.DoubtOffsets] for all tables.
func doubtOffsets(values map[string]string) {
	for _, table := range registry.WithOffsets(valuesUnder[registry.Table](values, keyspace.TablesPrefix)) {
		table.Offsets = table.Offsets.AfterLoss()
		key := keyspace.TablesPrefix + table.Name
		values[key] = string(keyspace.Put(key, table).Value)
	}
}

// revokeTokens reports whether there were any.
func revokeTokens(values map[string]string) bool {
	before := len(values)
	maps.DeleteFunc(values, func(key, _ string) bool { return strings.HasPrefix(key, keyspace.TokensPrefix) })
	return len(values) < before
}

// report tells a person what a recovery from these records has lost. They are zero if it had only the folder.
func (s savedRecords) report() string {
	const check = "tern check lists any file that is missing"
	if s.Node == "" {
		return "the masters were recovered from one folder, and no storage node that voted had a later copy of those records. " +
			"Tables, backups and writes that the folder does not know of are lost, and " + check
	}
	return fmt.Sprintf("the masters were recovered from the copy of their records that %s saved, as of %s. "+
		"Any later tables, backups and writes may be lost, and %s", s.Node, s.Time.Format(time.RFC3339), check)
}
