package history

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
)

// Column names a cell. Every family keeps one version.
type Column struct{ Family, Qualifier string }

// Cell is a column and its value.
type Cell struct {
	Column
	Value string
}

// The columns of a contested row, in the order in which reads return them. The
// ledger uses the two fixed ones.
var (
	Stamped    = Column{"a", "1"} // A mark with the server's time, which must never go back.
	Fixed      = Column{"a", "2"} // A mark with one timestamp for ever, so only the order of writes decides.
	FixedOther = Column{"b", "3"} // The same, in another family.
	Count      = Column{"b", "count"}
	Trail      = Column{"b", "trail"}
)

// State is a contested row. What is absent is zero.
type State struct {
	Marks [3]string `json:"marks,omitzero"` // Always written together.
	Count int64     `json:"count,omitempty"`
	Trail string    `json:"trail,omitempty"`
}

// MarkCells returns the cells that a put of a token writes.
func MarkCells(token string) []Cell {
	return []Cell{{Stamped, token}, {Fixed, token}, {FixedOther, token}}
}

// StateOf reads the cells of a contested row.
func StateOf(cells []Cell) (State, error) {
	var s State
	columns := []Column{Stamped, Fixed, FixedOther, Count, Trail}
	last := -1
	for _, c := range cells {
		at := slices.Index(columns, c.Column)
		if at <= last || c.Value == "" || c.Column == Count && len(c.Value) != 8 {
			return s, fmt.Errorf("a cell is foreign, malformed, repeated or out of order: %q", cells)
		}
		last = at
		switch c.Column {
		case Count:
			s.Count = int64(binary.BigEndian.Uint64([]byte(c.Value)))
		case Trail:
			s.Trail = c.Value
		default:
			s.Marks[at] = c.Value
		}
	}
	return s, nil
}

// Key is the key of a ledger row: a device and then a serial number. Keys sort
// as their text does.
type Key uint64

const (
	// Devices is how many the ledger has.
	Devices = 256
	// DeviceSpan is the width of one device's range of keys.
	DeviceSpan Key = 1 << 32
	// KeysEnd is above every key.
	KeysEnd = Devices * DeviceSpan

	keyDigits = 11 // Enough for KeysEnd, in hex.
)

// KeyOf returns the key of the ledger's nth row. Neighbours go to devices far
// apart, so that every batch crosses tablets.
func KeyOf(serial uint32) Key {
	const golden = 0x9e3779b1
	return Key(serial*golden>>24)*DeviceSpan + Key(serial)
}

func (k Key) String() string { return fmt.Sprintf("%0*x", keyDigits, uint64(k)) }

// Cells returns what the row holds. It follows from the key, so it need not be
// recorded, and it is noise, so that it fills buffers, logs and files.
func (k Key) Cells() []Cell {
	noise := rand.NewPCG(uint64(k), 0)
	value := make([]byte, 0, 96)
	for range 4 + k%9 {
		value = binary.BigEndian.AppendUint64(value, noise.Uint64())
	}
	return []Cell{{Fixed, string(value[:8])}, {FixedOther, string(value[8:])}}
}

// LedgerKey reads a ledger row. It is an error if the row is not whole and right.
func LedgerKey(row string, cells []Cell) (Key, error) {
	n, err := strconv.ParseUint(row, 16, 64)
	if err != nil || len(row) != keyDigits {
		return 0, fmt.Errorf("nobody wrote a key like %q", row)
	}
	if want := Key(n).Cells(); !slices.Equal(cells, want) {
		return Key(n), fmt.Errorf("row %s has %q, and was written as %q", row, cells, want)
	}
	return Key(n), nil
}
