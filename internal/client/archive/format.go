// Package archive copies a backup out of a cluster, and makes a table of the copy in any
// other. A copy holds cells and no sorted files, so it owes nothing to the cluster that
// it came from, and both ways are a client's work. See docs/formats/archive.md.
package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// format is written. Earlier ones are read too: their programs would pass over fields of the manifest.
	format       = 3
	manifestName = "manifest"
	// A piece is one answer of a server, unless a long row takes it past maxPieceBytes.
	maxPieceBytes = 2 * wire.BackupReadBytes
	// maxFileBytes is more than the largest piece, and than the manifest of a million tablets.
	maxFileBytes = 1 << 30
)

// Place holds the files of a copy. It must be safe for concurrent use.
type Place interface {
	// Get returns at most limit bytes, or an error that matches fs.ErrNotExist.
	Get(ctx context.Context, name string, limit int) ([]byte, error)
	// Put stores data durably, whole or not at all. A name may have slashes.
	Put(ctx context.Context, name string, data []byte) error
}

// SharedPlace is a Place that can tell which of two jobs came first.
type SharedPlace interface {
	Place
	// PutNew is Put, except that it leaves a file that exists as it is, and then returns an error that matches fs.ErrExist.
	PutNew(ctx context.Context, name string, data []byte) error
}

// manifest is written last, so a copy that has one was complete.
type manifest struct {
	Backup   schema.Backup
	Families schema.Families
	Cuts     [][]byte // Between the parts.

	// As in schema.Table.
	NoBloomFilters bool           `json:",omitempty"`
	TierAfter      time.Duration  `json:",omitempty"`
	MaxBytes       int64          `json:",omitempty"`
	MaxFuture      time.Duration  `json:",omitempty"`
	Offsets        schema.Offsets `json:",omitzero"`
}

// id names the folder of the parts, so that those of two backups can never be mixed.
func (m *manifest) id() string {
	b := m.Backup
	return sum(fmt.Appendf(nil, "%s %d %d %d", b.Table, b.Started, b.Ended, b.Horizon))[:16]
}

func (m *manifest) parts() int { return len(m.Cuts) + 1 }

// part returns the index of a part, less its pieces.
func (m *manifest) part(i int) index {
	x := index{Name: fmt.Sprintf("%s/%d/index", m.id(), i)}
	if i > 0 {
		x.Range.Start = m.Cuts[i-1]
	}
	if i < len(m.Cuts) {
		x.Range.End = m.Cuts[i]
	}
	return x
}

// index lists the pieces of a part, which is one tablet of the backup. It is written after them.
type index struct {
	Name   string // Its own.
	Range  keys.Range
	Pieces []piece
}

// piece is a file of blocks. Its name is its checksum, so a late write of it does no harm.
type piece struct {
	SHA256       string
	Bytes, Cells int64
}

func (x *index) nameOf(p piece) string { return x.Name[:len(x.Name)-len("index")] + p.SHA256 }

func sum(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

var errDamaged = errors.New("the copy is damaged")

func damaged(name, why string, args ...any) error {
	return errs.New(errs.Precondition, "%w: its file %s %s. Use another copy, or mend this one with copy-out while its backup exists",
		errDamaged, name, fmt.Sprintf(why, args...))
}

// seal returns a manifest or an index as a file: a line with the format and a checksum, and JSON.
func seal(record any) []byte {
	text, _ := json.Marshal(record) // Neither has anything that could fail.
	text = append(text, '\n')
	return append(fmt.Appendf(nil, "tern-backup %d %s\n", format, sum(text)), text...)
}

func unseal(name string, data []byte, record any) error {
	head, text, _ := bytes.Cut(data, []byte("\n"))
	var version int
	var checksum string
	switch _, err := fmt.Sscanf(string(head), "tern-backup %d %s", &version, &checksum); {
	case err == nil && (version < 1 || version > format):
		return errs.New(errs.Precondition, "the copy has format %d, and this program knows only those up to %d: run the version that made it", version, format)
	case err != nil || checksum != sum(text):
		return damaged(name, "does not match its checksum")
	}
	if err := json.Unmarshal(text, record); err != nil {
		return damaged(name, "cannot be understood (%v)", err)
	}
	return nil
}

func getRecord(ctx context.Context, place Place, name string, record any) error {
	data, err := place.Get(ctx, name, maxFileBytes)
	if err != nil {
		return err
	}
	return unseal(name, data, record)
}

func getManifest(ctx context.Context, place Place) (*manifest, error) {
	m := new(manifest)
	err := getRecord(ctx, place, manifestName, m)
	if errors.Is(err, fs.ErrNotExist) {
		err = errs.New(errs.NotFound, "there is no complete copy of a backup there, for it has no %s: "+
			"check the name, or finish the copy by running copy-out again", manifestName)
	}
	return m, err
}

// missingIndex is the error for a part that has not been copied to its end.
type missingIndex struct{ error }

func (m missingIndex) Unwrap() error { return m.error }

// getIndex adds the pieces to an index.
func getIndex(ctx context.Context, place Place, want index) (x index, err error) {
	if err = getRecord(ctx, place, want.Name, &x); errors.Is(err, fs.ErrNotExist) {
		return x, missingIndex{damaged(want.Name, "is missing")}
	} else if err != nil {
		return x, err
	}
	sound := x.Name == want.Name && x.Range.Equal(want.Range)
	for _, p := range x.Pieces { // Or else it could lead out of the place.
		sound = sound && len(p.SHA256) == 2*sha256.Size && len(bytes.Trim([]byte(p.SHA256), "0123456789abcdef")) == 0
		sound = sound && p.Bytes > 0 && p.Bytes <= maxFileBytes
	}
	if !sound {
		return x, damaged(want.Name, "is not the one that belongs there")
	}
	return x, nil
}

func appendBlock(data, encoded []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(encoded))), encoded...)
}

// eachBlock visits the blocks of a piece, loaded, once the whole of it has passed its check.
func eachBlock(ctx context.Context, place Place, name string, p piece, visit func(*block.Block) error) error {
	data, err := place.Get(ctx, name, int(p.Bytes))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return damaged(name, "is missing")
	case err != nil:
		return err
	case sum(data) != p.SHA256:
		return damaged(name, "does not match its checksum")
	}
	var b block.Block
	for len(data) > 0 {
		length, n := binary.Uvarint(data)
		if n <= 0 || length > uint64(len(data)-n) || b.Decode(data[n:][:length]) != nil || b.Summary().Deletes {
			return damaged(name, "holds something other than blocks of cells")
		}
		if err := visit(&b); err != nil {
			return err
		}
		data = data[n:][length:]
	}
	return nil
}
