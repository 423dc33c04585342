//go:build !linux

package embedded

import "github.com/terntables/tern/internal/rpc/certs"

// keptPair has no file to offer here, so etcd reads the folder's own.
func keptPair(*certs.Folder) (name string, release func()) { return "", func() {} }
