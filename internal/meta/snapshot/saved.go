// Package snapshot has the copy of the masters' records that storage nodes keep on their disks.
// Only a recovery with an accepted loss reads it: see restore.go.
package snapshot

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/timeline"
)

const (
	savedFormat = 1
	// SavingVolume is the volume whose nodes always save the records. They are in three failure
	// domains, and the leading master replaces any that is lost.
	SavingVolume ids.Volume = 1

	// Between two saves a node rests for minSaveRest, or for restPerEncoding times as long as encoding the records took.
	minSaveRest     = 250 * time.Millisecond
	restPerEncoding = 19
	// saveEvery is how often the routine keys are saved.
	saveEvery = 10 * time.Second
	// SavedWithin is how old the copy of them may be, while a node can save it.
	SavedWithin = saveEvery + 2*time.Second
)

// point is a place in the records' history.
type point struct {
	Generation uint64
	Revision   kv.Revision
}

// savedRecords is the records as of one revision: see docs/formats/saved-records.md.
type savedRecords struct {
	Format  int
	Node    string
	Time    time.Time // Of the last change, by the node's clock. It is only shown.
	At      point
	History timeline.History
	Values  map[string]string // By key.
	Held    bool              `json:",omitzero"` // Deletes were held, so a person may still go back to an earlier copy.
}

func savedValues(entries []kv.Entry) map[string]string {
	values := map[string]string{}
	for _, e := range entries {
		if keyspace.Saved(e.Key) {
			values[e.Key] = string(e.Value)
		}
	}
	return values
}

func (s savedRecords) encode() []byte {
	var encoded bytes.Buffer
	w, _ := gzip.NewWriterLevel(&encoded, gzip.BestSpeed) // Neither this nor writing to memory can fail.
	_ = json.NewEncoder(w).Encode(s)
	_ = w.Close()
	return encoded.Bytes()
}

func decodeSaved(encoded []byte) (s savedRecords, _ error) {
	r, err := gzip.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return s, errs.New(errs.Corrupt, "the saved records are damaged: %w", err)
	}
	text, err := io.ReadAll(r) // The checksum is at the end. Only etcd limits the writer.
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	if err != nil {
		return s, errs.New(errs.Corrupt, "the saved records are damaged: %w", err)
	}
	if s.Format != savedFormat {
		return s, errs.New(errs.Corrupt, "the saved records have format %d, and this program knows only %d", s.Format, savedFormat)
	}
	return s, nil
}

// DescribeSaved returns the generation of a copy, and whether the recovery that began it may still be undone.
func DescribeSaved(encoded []byte) (generation uint64, unconfirmed bool, _ error) {
	s, err := decodeSaved(encoded)
	return s.At.Generation, s.Held, err
}

func (s *savedRecords) apply(changes []kv.Entry) {
	for _, e := range changes {
		s.At.Revision = max(s.At.Revision, e.Revision)
		switch {
		case e.Key == keyspace.DeletesHeldKey:
			s.Held = e.Revision != 0
		case e.Revision == 0:
			delete(s.Values, e.Key)
		case e.Key == keyspace.HistoryKey:
			history, _ := keyspace.Decode[timeline.History](e) // If it is damaged, the copy continues no folder.
			s.History = history.StoredAt(int64(e.Revision))
		case keyspace.Saved(e.Key):
			s.Values[e.Key] = string(e.Value)
		}
	}
}
