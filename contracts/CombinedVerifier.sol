// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.27;

import {CertificateVerifier} from "./CertificateVerifier.sol";
import {ChainVerifier} from "./ChainVerifier.sol";

/// @notice Verifies the certificates of several bcr registries, one for each chain. Inherit it and call _requireAllClean.
/// @dev The chains are fixed at deployment, so nobody can remove one. The deployer owns each ChainVerifier.
abstract contract CombinedVerifier {
    ChainVerifier[] private _verifiers;

    error WrongChains();

    /// @param requirements The `parts` of the output of `bcr certificate requirements`.
    constructor(CertificateVerifier.Requirements[] memory requirements) {
        require(requirements.length > 0, WrongChains());
        for (uint256 i; i < requirements.length; ++i) {
            for (uint256 j; j < i; ++j) {
                require(requirements[i].registryId != requirements[j].registryId, WrongChains());
                require(requirements[i].chainId != requirements[j].chainId, WrongChains());
            }
            _verifiers.push(new ChainVerifier(requirements[i], msg.sender));
        }
    }

    /// @notice Returns the verifier of each chain, in the order that a certificate's parts must have.
    function getVerifiers() external view returns (ChainVerifier[] memory) {
        return _verifiers;
    }

    /// @dev Reverts unless `parts` prove that `wallet` is CLEAN on every chain. A signature covers its registry and chain, so a part
    /// at another chain's index fails as a forgery.
    function _requireAllClean(CertificateVerifier.Certificate[] calldata parts, address wallet) internal view {
        require(parts.length == _verifiers.length, WrongChains());
        for (uint256 i; i < parts.length; ++i) {
            _verifiers[i].checkCertificate(parts[i], wallet);
        }
    }
}
