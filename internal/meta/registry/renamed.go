package registry

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
)

// RenamedTables gives new IDs by old ones. It is part of one record, which has to fit into etcd with all the tables of a cluster.
// So over maxPlainRenames are packed: in order of the old IDs, two varints for each, which say how both differ from those before.
type RenamedTables map[ids.Table]ids.Table

const maxPlainRenames = 1000

// MarshalJSON implements json.Marshaler.
func (r RenamedTables) MarshalJSON() ([]byte, error) {
	if len(r) <= maxPlainRenames {
		return json.Marshal(map[ids.Table]ids.Table(r))
	}
	var packed []byte
	var before ids.Table
	for i, old := range slices.Sorted(maps.Keys(r)) {
		step := int64(r[old])
		if i > 0 {
			step -= int64(r[before])
		}
		packed = binary.AppendVarint(binary.AppendVarint(packed, int64(old-before)), step)
		before = old
	}
	return json.Marshal(packed)
}

// UnmarshalJSON implements json.Unmarshaler.
func (r *RenamedTables) UnmarshalJSON(data []byte) error {
	if len(data) == 0 || data[0] != '"' {
		return json.Unmarshal(data, (*map[ids.Table]ids.Table)(r))
	}
	var packed []byte
	if err := json.Unmarshal(data, &packed); err != nil {
		return err
	}
	*r = RenamedTables{}
	for pair := [2]ids.Table{}; len(packed) > 0; (*r)[pair[0]] = pair[1] {
		for i := range pair {
			step, size := binary.Varint(packed)
			if size <= 0 {
				return errors.New("the packed IDs of restored tables are malformed")
			}
			pair[i], packed = pair[i]+ids.Table(step), packed[size:]
		}
	}
	return nil
}
