// Package registryid lets a client name the registry from which it expects an answer.
package registryid

// Header is the optional request header with that registry's id, in hex.
const Header = "Bcr-Registry-Id"

// EpochHeader is the optional request header with the expected registry epoch, in decimal. With it, a replica also checks
// Header for GetRegistry and for the operator's calls.
const EpochHeader = "Bcr-Registry-Epoch"
