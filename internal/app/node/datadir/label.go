package datadir

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/timeline"
)

const (
	labelName = "LABEL"
	// labelFormat has the same fields as the earlier ones. Their programs refuse it, and so cannot misread what this one has stored.
	labelFormat = 4
)

// Label says whose a folder is.
type Label struct {
	// Earlier says that a program of an earlier cluster version wrote the label, or may have, and can still use the folder. See Folder.Upgrade.
	Earlier bool `json:"-"`

	Owner   string // Such as "store store-1".
	Cluster string // Empty until the owner has first reached its cluster.
	// Founding is the cluster that a master was told to found, until it has reached it.
	Founding string `json:",omitzero"`
	// These are a timeline.Position. Earlier versions wrote only Revision.
	Revision   int64
	Timeline   timeline.ID `json:",omitzero"`
	Generation uint64      `json:",omitzero"`
	Tick       int64       `json:",omitzero"`
	// Origin is the disk.Origin of the file that holds the label, as it was written.
	Origin string `json:",omitzero"`
}

// Seen returns how far the owner had seen the masters' records go.
func (l Label) Seen() timeline.Position {
	return timeline.Position{Generation: l.Generation, Timeline: l.Timeline, Revision: l.Revision, Tick: l.Tick}
}

type storedLabel struct {
	Format int
	Label
}

func checksumLine(line []byte) []byte { return fmt.Appendf(nil, "%08x\n", crc32.ChecksumIEEE(line)) }

func (l Label) encode() []byte {
	line, err := json.Marshal(storedLabel{labelFormat, l})
	if err != nil {
		panic(err) // Strings and numbers always can be.
	}
	return fmt.Appendf(nil, "%s\n%s", line, checksumLine(line))
}

func decodeLabel(data []byte) (Label, error) {
	var stored storedLabel
	line, checksum, _ := bytes.Cut(data, []byte("\n"))
	if !bytes.Equal(checksum, checksumLine(line)) || json.Unmarshal(line, &stored) != nil {
		return Label{}, errs.New(errs.Corrupt, "the label is damaged")
	}
	if stored.Earlier = 0 < stored.Format && stored.Format < labelFormat; stored.Format != labelFormat && !stored.Earlier {
		return Label{}, errs.New(errs.Precondition,
			"the label has format %d and this program knows only those up to %d: run the version that made it", stored.Format, labelFormat)
	}
	return stored.Label, nil
}
