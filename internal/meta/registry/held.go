package registry

import (
	"context"
	"fmt"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

const (
	// heldPartBytes leaves room for JSON's encoding within kv.MaxBytes.
	heldPartBytes = 512 << 10
)

// Held describes rows that are to be put back into the catalog, since the end of its log is being given up.
type Held struct {
	ID    uint64            // It is above every incarnation that there was then.
	Logs  []ids.Incarnation `json:",omitempty"` // The servers that could not be asked. Their logs have more rows.
	Lost  bool              `json:",omitzero"`  // The rows are just those that the catalog lacked, with those of the logs.
	Parts int
}

func (h Held) key() string { return fmt.Sprintf("%s%016x", keyspace.HeldPrefix, h.ID) }

func (h Held) partKey(part int) string {
	return fmt.Sprintf("%s%016x/%t/%d", keyspace.HeldRowsPrefix, h.ID, h.Lost, part)
}

// NewHeld returns a Held that has an ID, and has not been put.
func (t *Term) NewHeld(ctx context.Context) (Held, error) {
	id, err := t.nextID(ctx)
	return Held{ID: id}, err
}

// PutHeld stores rows, and then the record that leads to them, which it returns.
func (t *Term) PutHeld(ctx context.Context, h Held, rows []byte) (Held, error) {
	for h.Parts = 0; len(rows) > 0; h.Parts++ {
		n := min(len(rows), heldPartBytes)
		if err := t.commit(ctx, nil, put(h.partKey(h.Parts), rows[:n])); err != nil {
			return h, err
		}
		rows = rows[n:]
	}
	return h, t.commit(ctx, nil, put(h.key(), h))
}

// DeleteHeld says that the rows are back.
func (t *Term) DeleteHeld(ctx context.Context, h Held) error {
	return t.commit(ctx, nil, kv.Op{Key: h.key(), Prefix: true}, kv.Op{Key: fmt.Sprintf("%s%016x/", keyspace.HeldRowsPrefix, h.ID), Prefix: true})
}

// AllHeld returns those whose rows have yet to be put back, oldest first.
func (r *Registry) AllHeld(ctx context.Context) ([]Held, error) {
	return list[Held](ctx, r, keyspace.HeldPrefix)
}

// HeldRows returns what PutHeld was given.
func (r *Registry) HeldRows(ctx context.Context, h Held) (rows []byte, _ error) {
	for i := range h.Parts {
		part, _, err := get[[]byte](ctx, r, h.partKey(i))
		if err != nil {
			return nil, err
		}
		rows = append(rows, part...)
	}
	return rows, nil
}
