// Package offline reads and edits the files of an etcd member that is stopped. Its reading of the log also works beside a running one.
package offline

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/meta/etcd"
)

// Member is one as etcd describes it, in its database and to its peers.
type Member struct {
	ID         uint64   `json:"id"`
	Name       string   `json:"name"`
	PeerURLs   []string `json:"peerURLs"`
	ClientURLs []string `json:"clientURLs"` // None until it has run.
	IsLearner  bool     `json:"isLearner"`
}

// Inspect fails if it finds the data in a member's folder damaged. It changes nothing.
func Inspect(dir string) error {
	var first, last, applied uint64
	logRead := make(chan error, 1)
	go func() {
		logRead <- catchingFaults(func() error {
			snapshot, entries, err := ReadLog(datadir.ToWALDir(dir))
			first, last = snapshot, snapshot+uint64(len(entries))
			return err
		})
	}()
	err := catchingFaults(func() (err error) { applied, err = InspectDatabase(datadir.ToBackendFileName(dir)); return err })
	if err := <-logRead; err != nil {
		return fmt.Errorf("its log: %w", err)
	}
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

// catchingFaults is needed because the libraries meet damage with panics, and with reads beyond their mappings.
func catchingFaults(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%v", r)
		}
	}()
	return read()
}

// hasSnapshotFile reports whether a leader's snapshot is there, waiting to be put in place.
func hasSnapshotFile(dir string, index uint64) bool {
	_, err := os.Stat(fmt.Sprintf("%s/%016x.snap.db", datadir.ToSnapDir(dir), index))
	return err == nil
}

// OpenLog opens a log for reading at its latest snapshot, and returns the index of that.
func OpenLog(dir string) (_ *wal.WAL, first uint64, _ error) {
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

// ReadLog returns the index of the log's latest snapshot, and the entries after it.
func ReadLog(dir string) (first uint64, _ []*raftpb.Entry, _ error) {
	log, first, err := OpenLog(dir)
	if err != nil {
		return 0, nil, err
	}
	defer func() { _ = log.Close() }()
	_, _, entries, err := log.ReadAll()
	return first, entries, err
}

// ReadLogAfter returns the entries after an index. Unlike readLog, it reads no file from before that.
func ReadLogAfter(dir string, index uint64) ([]*raftpb.Entry, error) {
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
		entries, err = ReadLogAfter(dir, index-1)
		return entries[min(1, len(entries)):], err
	}
	return entries, err
}

// InspectDatabase returns the index of the last entry of the log that it has applied.
func InspectDatabase(path string) (applied uint64, _ error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	readAhead(path)
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: etcd.CallTimeout})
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

// readAhead brings a file into the system's cache. After a loss of power, bbolt would fetch it from the disk one page at a time.
func readAhead(path string) {
	if file, err := os.Open(path); err == nil {
		_, _ = io.Copy(io.Discard, file) // Whoever reads it next meets any error.
		_ = file.Close()
	}
}

// Members returns the members that a sound database lists. It may lack the last changes in the log.
func Members(dir string) (members []Member, _ error) {
	db, err := bbolt.Open(datadir.ToBackendFileName(dir), 0o600, &bbolt.Options{ReadOnly: true, Timeout: etcd.CallTimeout})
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
			var member Member
			if json.Unmarshal(value, &member) == nil && len(member.PeerURLs) > 0 {
				members = append(members, member)
			}
			return nil
		})
	})
	return members, err
}

// MemberID returns the ID of the member that wrote a sound log. Each of its files begins with a checksum, and then that.
func MemberID(dir string) (uint64, error) {
	names, err := fileutil.ReadDir(datadir.ToWALDir(dir), fileutil.WithExt(".wal"))
	if err != nil || len(names) == 0 {
		return 0, cmp.Or(err, wal.ErrFileNotFound)
	}
	file, err := os.Open(filepath.Join(datadir.ToWALDir(dir), names[0]))
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	var record walpb.Record
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	for record.GetType() != wal.MetadataType {
		if err := decoder.Decode(&record); err != nil {
			return 0, fmt.Errorf("%s: %w", file.Name(), err)
		}
		if record.GetType() == wal.CrcType {
			decoder.UpdateCRC(record.GetCrc())
		}
	}
	var metadata etcdserverpb.Metadata
	err = proto.Unmarshal(record.GetData(), &metadata)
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
	_, err := etcd.WithoutSum(key, pair.Value)
	return err
}

// Values returns those of the keys with some prefixes in a sound database. It may lack the last changes in the log.
func Values(dir string, prefixes ...string) (map[string][]byte, error) {
	db, err := bbolt.Open(datadir.ToBackendFileName(dir), 0o600, &bbolt.Options{ReadOnly: true, Timeout: etcd.CallTimeout})
	if err != nil {
		return nil, err
	}
	defer func() { _ = db.Close() }()
	values := map[string][]byte{}
	err = db.View(func(tx *bbolt.Tx) error {
		bucket := tx.Bucket(schema.Key.Name())
		if bucket == nil {
			return nil
		}
		return bucket.ForEach(func(at, stored []byte) error {
			var pair mvccpb.KeyValue
			err := proto.Unmarshal(stored, &pair)
			if key := string(pair.Key); mvcc.IsTombstone(at) {
				delete(values, key)
			} else if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
				values[key], err = etcd.WithoutSum(key, pair.Value)
			}
			return err
		})
	})
	return values, err
}
