package keyspace

import (
	"context"
	"encoding/json"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/kv"
)

// Put returns the operation that stores v, as JSON.
func Put(key string, v any) kv.Op {
	value, err := json.Marshal(v)
	if err != nil {
		panic(err) // Only a type that JSON cannot hold.
	}
	return kv.Op{Key: key, Value: value}
}

// Decode fails with errs.Corrupt.
func Decode[T any](e kv.Entry) (v T, err error) {
	if err := json.Unmarshal(e.Value, &v); err != nil {
		return v, errs.New(errs.Corrupt, "etcd key %s: %w", e.Key, err)
	}
	return v, nil
}

// Get returns a zero revision if the key is absent.
func Get[T any](ctx context.Context, store kv.Store, key string) (v T, _ kv.Revision, _ error) {
	e, err := store.Get(ctx, key)
	if err != nil || e.Revision == 0 {
		return v, 0, err
	}
	v, err = Decode[T](e)
	return v, e.Revision, err
}

// List returns the values under a prefix, in order of key.
func List[T any](ctx context.Context, store kv.Store, prefix string) ([]T, error) {
	entries, _, err := store.List(ctx, prefix)
	if err != nil {
		return nil, err
	}
	values := make([]T, len(entries))
	for i, e := range entries {
		if values[i], err = Decode[T](e); err != nil {
			return nil, err
		}
	}
	return values, nil
}
