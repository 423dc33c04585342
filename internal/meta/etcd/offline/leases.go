package offline

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// etcd writes the record of a lease itself, with no checksum, so a flipped bit could make a dead node's lease last for years.
// A member therefore chooses the ID of each lease, and puts a checksum of its length in the low 16 bits. These IDs
// are negative. Those that etcd chooses, as it did for earlier versions, never are, and have no checksum.
const (
	leaseSumMask  = 1<<16 - 1
	leaseSumPrime = 65521
)

// NewLeaseID returns such an ID for a lease of some seconds.
func NewLeaseID(seconds int64) int64 { return ^rand.Int64()&^leaseSumMask | seconds%leaseSumPrime }

// inspectLeases checks the leases in a database, and that it has the lease of each key. A key would otherwise never expire.
func inspectLeases(tx *bbolt.Tx, leaseOfKey map[string]int64) error {
	stored := map[int64]bool{0: true} // Zero is no lease.
	if bucket := tx.Bucket(schema.Lease.Name()); bucket != nil {
		err := bucket.ForEach(func(at, record []byte) error {
			var lease leasepb.Lease
			if err := proto.Unmarshal(record, &lease); err != nil {
				return err
			}
			id := int64(binary.BigEndian.Uint64(at))
			if lease.ID != id || id < 0 && id&leaseSumMask != lease.TTL%leaseSumPrime {
				return fmt.Errorf("lease %d fails its checksum", id)
			}
			stored[id] = true
			return nil
		})
		if err != nil {
			return err
		}
	}
	for key, id := range leaseOfKey {
		if !stored[id] {
			return fmt.Errorf("key %q has lease %d, which is not there", key, id)
		}
	}
	return nil
}
