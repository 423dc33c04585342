package etcd

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"runtime/debug"
	"slices"
	"strings"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/base/errs"
)

// etcd checksums its log, but not its database, from which it would serve a flipped
// bit as the truth. And it takes a log that has been cut short for one that a crash
// has torn. So each value carries a checksum of itself and its key, and a member
// reads all its data through before it starts from it.

// sumBytes follow a value: a space and eight hex digits, so that it stays readable.
const sumBytes = 9

func sum(key string, value []byte) []byte {
	return fmt.Appendf(nil, " %08x", crc32.Update(crc32.ChecksumIEEE([]byte(key)), crc32.IEEETable, value))
}

func withSum(key string, value []byte) string { return string(value) + string(sum(key, value)) }

func withoutSum(key string, stored []byte) ([]byte, error) {
	value := stored[:max(0, len(stored)-sumBytes)]
	if !bytes.Equal(stored[len(value):], sum(key, value)) {
		return nil, errs.New(errs.Corrupt, "etcd key %q fails its checksum", key)
	}
	return value, nil
}

// inspect fails if it finds the data in a member's folder damaged. It changes nothing.
func inspect(dir string) (err error) {
	// The libraries meet damage with panics, and with reads beyond their mappings.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%v", r)
		}
	}()
	first, entries, err := readLog(datadir.ToWALDir(dir))
	last := first + uint64(len(entries))
	if err != nil {
		return fmt.Errorf("its log: %w", err)
	}
	applied, err := inspectDatabase(datadir.ToBackendFileName(dir))
	switch {
	case err != nil:
		return fmt.Errorf("its database: %w", err)
	case applied > last:
		return fmt.Errorf("its log ends at entry %d, but its database has %d", last, applied)
	case applied < first && !hasSnapshotFile(dir, first):
		return fmt.Errorf("its database ends at entry %d, but its log begins after %d", applied, first)
	}
	return nil
}

// hasSnapshotFile reports whether a leader's snapshot is there, waiting to be put in place.
func hasSnapshotFile(dir string, index uint64) bool {
	_, err := os.Stat(fmt.Sprintf("%s/%016x.snap.db", datadir.ToSnapDir(dir), index))
	return err == nil
}

// openLog opens a log for reading at its latest snapshot, and returns the index of that.
func openLog(dir string) (_ *wal.WAL, first uint64, _ error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return nil, 0, err
	}
	if len(snapshots) == 0 {
		return nil, 0, errors.New("it has no beginning")
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), dir, snapshot)
	return log, snapshot.GetIndex(), err
}

// readLog returns the index of the log's latest snapshot, and the entries after it.
func readLog(dir string) (first uint64, _ []*raftpb.Entry, _ error) {
	log, first, err := openLog(dir)
	if err != nil {
		return 0, nil, err
	}
	defer func() { _ = log.Close() }()
	_, _, entries, err := log.ReadAll()
	return first, entries, err
}

// readLogAfter returns the entries after an index. Unlike readLog, it reads no file from before that.
func readLogAfter(dir string, index uint64) ([]*raftpb.Entry, error) {
	log, err := wal.OpenForRead(zap.NewNop(), dir, &walpb.Snapshot{Index: &index, Term: new(uint64(0))})
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	_, _, entries, err := log.ReadAll()
	switch {
	case errors.Is(err, wal.ErrSnapshotNotFound): // None is needed.
		return entries, nil
	case errors.Is(err, wal.ErrSnapshotMismatch) && index > 0: // There is one at that index, and etcd wants its term.
		entries, err = readLogAfter(dir, index-1)
		return entries[min(1, len(entries)):], err
	}
	return entries, err
}

// inspectDatabase returns the index of the last entry of the log that it has applied.
func inspectDatabase(path string) (applied uint64, _ error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: callTimeout})
	if err != nil {
		return 0, err
	}
	defer func() { _ = db.Close() }()
	err = db.View(func(tx *bbolt.Tx) error {
		if info.Size() < tx.Size() {
			return fmt.Errorf("it has %d of %d bytes", info.Size(), tx.Size())
		}
		meta, keys := tx.Bucket(schema.Meta.Name()), tx.Bucket(schema.Key.Name())
		if meta == nil || keys == nil { // It has committed nothing yet, and the log has it all.
			return nil
		}
		if index := meta.Get(schema.MetaConsistentIndexKeyName); index != nil {
			applied = binary.BigEndian.Uint64(index)
		}
		h := history{live: map[string]int64{}, compacted: 1}
		if at := meta.Get(schema.ScheduledCompactKeyName); at != nil {
			h.compacted = mvcc.BytesToRev(at).Main
		}
		if err := keys.ForEach(h.add); err != nil {
			return err
		}
		return inspectLeases(tx, h.live)
	})
	return applied, err
}

// storedMembers returns the members that a sound database lists. It may lack the last changes in the log.
func storedMembers(dir string) (members []peer, _ error) {
	db, err := bbolt.Open(datadir.ToBackendFileName(dir), 0o600, &bbolt.Options{ReadOnly: true, Timeout: callTimeout})
	if err != nil {
		return nil, err
	}
	defer func() { _ = db.Close() }()
	err = db.View(func(tx *bbolt.Tx) error {
		bucket := tx.Bucket(schema.Members.Name())
		if bucket == nil {
			return nil
		}
		return bucket.ForEach(func(_, value []byte) error {
			var member peer
			if json.Unmarshal(value, &member) == nil && len(member.PeerURLs) > 0 {
				members = append(members, member)
			}
			return nil
		})
	})
	return members, err
}

// StoredValues returns the values of the keys with some prefixes in a stopped member's database, which may lack the last
// changes in the log. It changes nothing. It returns none if the data is damaged, or is of a member at another address.
func (c MemberConfig) StoredValues(prefixes ...string) map[string][]byte {
	if !c.hasData() || c.damage() != nil {
		return nil
	}
	members, _ := storedMembers(c.Dir) // damage has read them.
	if !slices.ContainsFunc(members, func(m peer) bool { return hostPort(m.PeerURLs[0]) == c.Peers[c.Name] }) {
		return nil
	}
	db, err := bbolt.Open(datadir.ToBackendFileName(c.Dir), 0o600, &bbolt.Options{ReadOnly: true, Timeout: callTimeout})
	if err != nil {
		return nil
	}
	defer func() { _ = db.Close() }()
	values := map[string][]byte{}
	_ = db.View(func(tx *bbolt.Tx) error { // damage has read all this too.
		return tx.Bucket(schema.Key.Name()).ForEach(func(at, stored []byte) error {
			var pair mvccpb.KeyValue
			err := proto.Unmarshal(stored, &pair)
			if key := string(pair.Key); mvcc.IsTombstone(at) {
				delete(values, key)
			} else if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
				values[key], err = withoutSum(key, pair.Value)
			}
			return err
		})
	})
	return values
}

// storedID returns the ID of the member that wrote a sound log.
func storedID(dir string) (uint64, error) {
	log, _, err := openLog(datadir.ToWALDir(dir))
	if err != nil {
		return 0, err
	}
	defer func() { _ = log.Close() }()
	encoded, _, _, err := log.ReadAll()
	if err != nil {
		return 0, err
	}
	var metadata etcdserverpb.Metadata
	err = proto.Unmarshal(encoded, &metadata)
	return metadata.GetNodeID(), err
}

// history checks the changes in a database, in order. After the revision up to which
// it is compacted, none may be missing.
type history struct {
	compacted, latest int64
	live              map[string]int64 // The lease of each key, or zero.
}

func (h *history) add(at, stored []byte) error {
	var pair mvccpb.KeyValue
	if err := proto.Unmarshal(stored, &pair); err != nil {
		return err
	}
	revision, key := mvcc.BytesToRev(at).Main, string(pair.Key)
	if revision < h.latest || revision > max(h.latest, h.compacted)+1 {
		return fmt.Errorf("revision %d follows %d", revision, h.latest)
	}
	h.latest = revision
	if mvcc.IsTombstone(at) {
		if _, live := h.live[key]; !live && revision > h.compacted {
			return fmt.Errorf("revision %d deletes %q, which was not there", revision, key)
		}
		delete(h.live, key)
		return nil
	}
	if h.live[key] = pair.Lease; pair.ModRevision != revision {
		return fmt.Errorf("revision %d calls itself %d", revision, pair.ModRevision)
	}
	_, err := withoutSum(key, pair.Value)
	return err
}
