// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.27;

import {CertificateVerifier} from "./CertificateVerifier.sol";

/// @notice One chain of a CombinedVerifier. Its signers and epochs are updated as those of any CertificateVerifier.
contract ChainVerifier is CertificateVerifier {
    constructor(Requirements memory requirements, address initialOwner) CertificateVerifier(requirements) {
        _transferOwnership(initialOwner);
    }

    /// @notice Reverts unless `certificate` proves that `wallet` is CLEAN on this chain.
    function checkCertificate(Certificate calldata certificate, address wallet) external view {
        _requireClean(certificate, wallet);
    }
}
